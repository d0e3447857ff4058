# The figures of release 0.3.0

This was the manual's page on performance in that release. Its commands and defaults are that release's, and
[performance.md](../../docs/reference/performance.md) has today's. All figures are from January 2027, with default settings and fsync on. Every run checks every answer, and none below was wrong.

## Method

The load is the [reference workload](../../crates/testing/harness/README.md#the-reference-workload): 20,000 signed transfers/s on 49 validators and
2 million accounts, under `pbft` unless a row says otherwise. A wait runs from when a transfer is due until its receipt is
checked. Each run has a new seed.

**Separate machines.** A virtual machine for each validator, with 4 cores of an AMD EPYC with AVX-512 IFMA, and a client
machine in each of the five regions of [`wan5.toml`](../../wan5.toml). The delay is added below TCP, by tunnels that use the
machines' own cores and allow packets of 60,000 bytes. The machines differ in speed by up to a factor of two, and lost up to 0.8 of a
core to their hosts.

```sh
switchyard testnet --dir net --hosts hosts.txt --accounts 2000000     # on every machine
switchyard node --config net/validator-7/config.toml                  # on each validator's
switchyard bench --net net --rate 20000 --seconds 60 --members 0,5,10,15,20,25,30,35,40,45 \
  --start-at UNIX_MS --save new-york.json                             # on each client's
switchyard bench merge *.json
```

Faults are `kill -9`, `kill -STOP`, `switchyard switch now`, and loss in the tunnels.

**One machine.** All validators and the client on 32 cores of the same processor, with their data in memory:
`scripts/measure.sh CASE`. Without AVX-512 IFMA, one such machine cannot carry the reference load.

## On separate machines

| Mark | Build |
|---|---|
| None | ea00012 with the change of 6d335cd. It lacks 0.3.0's [window under overload](../../crates/consensus/engine/README.md#the-window), the client's backlog and a change to snapshot downloads. |
| † | ea00012, in which fewer batches share packets and large networks keep a quicker pace |
| ‡ | 6b323c8, which is release 0.2.0, on 46 machines |
| § | 82f0fe4, which precedes 0.2.0 and does not [space its writes](../../crates/consensus/transport/README.md#limits). Three clients shared a validator's machine. |

The runs of the first row last 60 s, and also give the worst member, processor time and memory. The others last 5 to 15 s.

| Case | `bench` option | Runs | Worst | Target |
|---|---|---|---|---|
| **p99** | | **229, 221, 219 ms**; † 240, 226, 222 | **229**; † 240 | 230 |
| p50 | | 197, 199, 190 ms | 199 | |
| p99, `hotstuff` | | ‡ 335, 326, 331 ms | 335 | 400 |
| p99, `raft` | | ‡ 191, 196, 204 ms | 204 | 210 |
| p99 of the worst-served member, against the run's | | 1.08, 1.03, 1.21 × | 1.21 | 1.25 |
| p99 with one member sending half | `--dominant-member 0.5` | ‡ 215, 212 ms; § 565, 246, 203 | 215; § 565 | 1.25 × the first row |
| p99 with 1% packet loss | | 330, 270, 287 ms | 330 | 450 |
| p99 with every third frozen, from 5 s on | | 314, 307, 311 ms | 314 | 380 |
| The same with the first 16 frozen | | 450, 304, 319 ms | **450: [missed](#what-stands-in-the-way)** | 380 |
| Every third frozen, `hotstuff` | | 457, 537, 472 ms | 537 | 600 |
| The first 16 frozen, `hotstuff` | | 473, 629, 934 ms | **934: [missed](#what-stands-in-the-way)** | 600 |
| Leader killed: longest gap / slowest transfer | | † 102 / 457, 89 / 394, 67 / 383 ms | 102 / 457 | 1,000 / 2,000 |
| The same, `hotstuff` | | † 117 / 528, 120 / 458, 124 / 612 ms | 124 / 612 | |
| The same, `raft` | | † 88 / 464, 100 / 452, 124 / 445 ms | 124 / 464 | |
| Leader frozen | | † 386 / 903, 397 / 864, 379 / 782 ms | 397 / 903 | 1,000 / 2,000 |
| The same, `hotstuff` | | † 59 / 848, 120 / 815, 125 / 754 ms | 125 / 848 | |
| The same, `raft` | | † 491 / 991, 479 / 887, 439 / 920 ms | 491 / 991 | |
| Switches: longest gap | | † 71, 87, 64 ms, none refused | 87 | 500 |
| A file of 150,000 lines: time to clear | `--file-lines 150000` | 1.83, 1.84, 1.82 s | 1.84 | 3 |
| The others' p99 meanwhile | | 250, 251, 230 ms | 251 | 1.5 × the first row |
| 5,000 latest reads/s: their p99 | `--reads 5000` | ‡ 200, 199 ms; § 191, 195, 241 | 200; § 241 | 400 |
| The transfers' p99 meanwhile | | ‡ 214, 214 ms; § 268, 208, 294 | 214; § 294 | 1.1 × the first row |
| p99 with bursts of four times the rate | `--burst 4` | § 226 ms | | |
| p99 with half paying one account | `--hot-account 0.5` | § 208 ms | | |
| p99 with half retried; with half overdrawn | `--retries 0.5`; `--overdrafts 0.5` | § 212 ms; § 213 ms | | |
| p99 at 150,000/s, signed one by one | `--spread` | 596, 478, 711 ms. ‡ 220,000/s took 7,733 | 711 | 1 s |
| p99 at 1,400,000/s, 100 to a signature | `--spread --per-signature 100` | 580, 678 ms; ‡ 688 | 688 | 1 s at 700,000/s |
| Processor time of the busiest validator | | 0.94, 0.93, 0.89 cores; the median 0.7 | 0.94 | 1.5 |
| Resident memory of the largest validator | | 307, 324, 336 MB; up to 468 at 150,000/s | 336 | 450 |
| Back to voting after a crash | | 1.9, 2.6 s; † nine of 1.2 to 3.3 | 3.3 | 10 |
| The same from an empty disk | | 1.8, 6.0 s on a young chain; about 30 s in a [drill](faults-on-separate-machines.md) | 30 | 60 |
| p99 with 199 validators, four or five to a machine | | 705, 1,042, 739 ms; † 1,352 | **1,042: [missed](#what-stands-in-the-way)** | 1 s |

The plots are of release 0.2.0. The raw results of the unmarked and † runs are lost, and their figures come from notes.

![Wait against load](latency-against-load.svg)

![Receipts and waits around a frozen leader and three switches](failure-and-switches.svg)

### Beside the baseline and a peer

These ran on the same machines, in the same sitting as the first row.

| | p99, ms |
|---|---|
| The baseline, a45639c, three runs of 15 s | 261, 262, 258 |
| [Mysticeti](https://github.com/asonnino/mysticeti) 885ae9f, three windows of 20 s: the median validator | 316, 315, 330 |
| The same: the worst validator | 395, 385, 386 |

Mysticeti ran with fsync, one leader a round and 20,000 transactions/s of 128 bytes, spread evenly, on 0.48 core a validator.
Its figure is its own gauge, `transaction_committed_latency`, with the window cut to 20 s. That leaves out the wait for a block, and
stops at a validator's commit. It checks no client's signature, executes nothing and gives no receipt. Switchyard's p99 is about 0.7 of
its median validator's, not the half that is the aim. The network alone costs PBFT 179 ms.

### Where the time goes

From [`switchyard_stage_seconds`](../../docs/operations/monitoring.md) during the first row's † runs. Each figure is the upper edge of a histogram
bucket, so it is up to a fifth too high.

| Stage, ms | `intake` | `proposal` | `certificate` | `receipt` | `check` | `execute` | `fsync` |
|---|---|---|---|---|---|---|---|
| p50 | 3.2 | 102 | 102 | 0.2 | 1.9 | 1.0 | 1.3 |
| p99 | 18 | 122 | 122 | 2.7 | 6.4 | 3.8 | 7.6 |

The consensus thread takes 0.32 of a core, signature checks 0.19, execution 0.07 and the log 0.05.

The furthest clients set the p99. What they wait beyond the network's floor goes on waits for a batch and a proposal, two
syncs, signature checks and the tunnels. Members near the leader [wait longer than they must](../../crates/consensus/engine/README.md#the-proposal-interval), for the
far ones' sake.

## On one machine

These are of e4927eb, which has the code of release 0.3.0. With 49 validators the machine is nearly saturated, so queueing for a core adds to every figure and
slows the pace. Signatures, of clients and of votes, take about two fifths of a validator's time, and system calls and switches between
threads much of the rest.

| Case, in runs of 15 to 30 s | `CASE` | p99, ms | Worst | Target |
|---|---|---|---|---|
| With `wan5.toml` | `reference` | 239, 240, 231 | 240 | 230, on separate machines |
| The same under `hotstuff` | `hotstuff:reference` | 337, 327, 337 | 337 | 400, likewise |
| The same under `raft` | `raft:reference` | 230, 217, 215 | 230 | 210, likewise |
| One member sending half | `dominant` | 239, 291, 235 | 291 | 1.25 × the first row |
| 5,000 reads/s: theirs; the transfers' | `reads` | 206, 238, 255; 239, 269, 247 | 255; 269 | 400; 1.1 × the first row |
| No added delay | `no-delay` | 93, 92, 89 | 93 | 150 |
| The first 16 frozen, from 5 s on | `silent-in-a-row` | 281, 272, 271 | 281 | 380 |
| The same under `hotstuff` | `hotstuff:silent-in-a-row` | 459, 440, 449 | 459 | 600 |
| 20 million accounts on 16 validators, in 1,447 MB each | `reference`, with `VALIDATORS=16 ACCOUNTS=20000000` | 190, 191, 190 | 191 | 1,000 |

The saturated machine thus misses the targets of `pbft` and `raft`, and once that of transfers beside reads. Such machines differ. On
another, single runs of nearly the same build with no delay gave 109 to 200 ms.

### Liars and floods

Each figure is from one run of a [drill](../../crates/testing/drill/README.md#the-whole-set). The journal lists [each kind's seed and view changes](../checks/the-fourth-check.md).

| Case | 0.3.0 | [ea00012](../checks/the-third-check.md) | [0.2.0](../checks/the-second-check.md) | Target |
|---|---|---|---|---|
| p99 with 16 liars of mixed kinds, from 5 s on: `pbft`; `hotstuff` | 324, 425, 487; 472, 455, 408 ms | 449; 527 | 302; 410 | 1 s |
| The same for the worst of 18 single kinds (17 in 0.2.0) | 532; 853 ms | 530; 890 | 561; 619 | 1 s |
| The same over the whole 20 s, with the attack's start | 2,818; 1,159 ms | 1,035; 1,097 | 2,933 under `pbft` | |
| Most view changes in one of those runs; most lost rounds | 4; 13 | 2; 13 | | |

| Case, 0.3.0 | Result | Target |
|---|---|---|
| Ten minutes of flooding by 16 | p99 240 ms, no view change, at most 12 MB buffered and 377 MB resident, which grew by 6% | 450 MB and the cap |
| The consensus thread in that flood | 875 allocations a block; longest pause 84 ms | |
| 1,176,423 more transfers/s for 4 s, about 15 times what the machine can carry | All answered, 95% of them `busy`. 19,606/s committed meanwhile, with a longest gap of 906 ms | Commits go on |
| Back to voting: a killed leader; 16 or more together; a harmed disk, on a young chain | 2.4 s; 6.1 s; 5.9 s | 10 s; 10 s; 60 s |

## An hour under load

`scripts/soak.sh` on 6d335cd: the reference load on one machine with `wan5.toml`, pruning, 60 switches of protocol and 60 kills and
restarts. All 72,113,865 transfers settled. The longest wait was 711 ms, and the longest gap 243. Each killed validator was ready within 3 s.
Compilers ran beside it at idle priority for some minutes.

| Five minutes from minute | 0 | 5 | 10 | 20 | 30 | 40 | 50 | 55 |
|---|---|---|---|---|---|---|---|---|
| p99 over all three protocols, ms | 300 | 295 | 302 | 303 | 302 | 304 | 301 | 303 |
| Resident MB of a validator that never restarted | 291 | 307 | 311 | 314 | 316 | 320 | 325 | 327 |
| Of the largest | 327 | 344 | 354 | 360 | 371 | 382 | 384 | 384 |

The p99 of all twelve spans was between 295 and 305 ms. Memory still crept up, by 5% after the first ten minutes. It
[does not grow with the blocks](faults-on-separate-machines.md#is-memory-level).

## Growth

At 20,000 transfers/s under `pbft`, one run each of c6528c1, a build before 0.2.0, on 16 machines with `--wan` and one client. The figures for 199
validators and for 20 million accounts are above.

| Validators | Accounts | To a machine | p50 / p99, ms | Machines' cores in use, of 4 |
|---|---|---|---|---|
| 4 | 2 million | 1 | 125 / 183 | 1.7 |
| 16 | 2 million | 1 | 178 / 198 | 1.6 |
| 49 | 2 million | 3 or 4 | 203 / 271 | 2.6 |
| 100 | 200,000 | 6 or 7 | 443 / 1,053 | 3.4 |

Each protocol of 0.3.0 on one machine, with `wan5.toml` and 200,000 accounts: `scripts/measure.sh PROTOCOL:reference`, one run of 6 to 8 s each.

| p99, ms | 4 validators | 16 | 49 | 100 | 199 |
|---|---|---|---|---|---|
| Transfers a second | 5,000 | 5,000 | 5,000 | 5,000 | 1,000 |
| `pbft` | 175 | 188 | 237 | 376 | No receipt |
| `hotstuff` | 213 | 291 | 326 | 477 | 854 |
| `raft` | 176 | 174 | 202 | 280 | 594 |

On one machine, 199 validators are still making links for about 12 s after `testnet` says `ready`, and PBFT copes badly meanwhile. In a second
trial, its first run left 2% unanswered, and the next on the same network gave 676 ms.

| Protocol | What limits it next |
|---|---|
| `pbft` | Packets: two waves of votes between all pairs for each proposal, so the pace must slow with the square of the size. A view change also sends every validator a third of all complaints, from every peer. |
| `hotstuff` | Round trips: one proposal at a time, so a transfer first waits for the next round. It takes the least processor time up to 100 validators. A round's 2 MiB then bounds the rate. |
| `raft` | Packets too, though a majority ends each wave sooner |
| All | Every validator checks every signature and executes every transfer, so more validators add no capacity |

## What stands in the way

| Miss | Profile |
|---|---|
| Half of the peer's p99, and the goal of 195 ms | The network alone takes 179 ms. The [rest](#where-the-time-goes) is in small parts: a batch, a proposal's turn, signature checks and two syncs. |
| The first 16 frozen under `pbft`, in one run of three | A second change of leader, with a gap of 248 ms, fell within the run's 6 s. That is 4% of its transfers. The protocol alone takes 255 ms. |
| The same under `hotstuff`, in two of three | All 33 live validators are needed in every wave, so any machine's pause is the network's. That this caused the miss is inferred. The protocol alone takes 415 ms. Brief pauses on a quiet machine [raise 480 ms to between 650 and 815](../decisions/doubting-leaders.md#sixteen-frozen-and-pauses-among-the-rest), and more patience with late leaders did not help. |
| 199 validators, in one run of three | Processor time for packets. One or two machines were saturated in that run. Before the pace was slowed, each machine had about 3 of its 4 cores busy and sent 58,000 segments a second. [Collectors of votes](../decisions/collecting-votes.md) alone did not help. |

"The protocol alone" is in virtual time: `cargo run --profile sim -p switchyard-sim --example wan -- PROTOCOL freeze row --after 5 --seconds 60`.
