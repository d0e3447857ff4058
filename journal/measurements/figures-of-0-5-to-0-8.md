# The figures of releases 0.5.0 to 0.8.0

This was the manual's page on performance until release 0.9.0.

Switchyard **misses its main target**, which is a p99 of 230 ms in [the night](#the-night). That section has the figures of releases 0.7.0 to 0.9.0, and [the comparison with 0.6.0](#release-070-beside-060-on-one-machine) has more of 0.7.0.
The other sections are of release 0.5.0 unless they say otherwise, because those runs have not been repeated. All runs are from January 2027, with default settings and fsync on.
Times are in ms unless a unit is given. No answer that was checked was wrong.

## Method

The load is the [reference workload](../../crates/testing/harness/README.md#the-reference-workload): 20,000 signed transfers/s on 49 validators and
2 million accounts, under `panel` unless a row says otherwise. A wait runs from when a transfer is due until its receipt is checked.
The first 5 s of load are not counted.

Each validator has a virtual machine with 4 cores and AVX-512 IFMA. There is a client machine in each of the five regions of
[`wan5.toml`](../../wan5.toml). Packets hold 1,500 bytes. Tunnels add the delay and the loss, and use the machines' own cores. The machines were
taken as they came, and differ in speed by up to a factor of two.

```sh
switchyard testnet --dir net --hosts hosts.txt --accounts 2000000     # on every machine
switchyard node --config net/validator-7/config.toml                  # on each validator's
switchyard bench --net net --rate 20000 --seconds 60 --members 0,5,10,15,20,25,30,35,40,45 \
  --start-at UNIX_MS --save new-york.json                             # on each client's
switchyard bench merge *.json
```

Faults are `kill -9` and `kill -STOP`. Above the reference rate, each client spreads its load over its region with `--spread`. The runs with
1% loss and the costs are of ec7656e, the release's code. **The other waits are of 301cef1**, which lacks the last fixes. The journal has
[every run](../measurements/runs-of-0-5.md), and release 0.4.0 on the same machines.

## The main job

| | Runs | p50 | p99 | Target for p99 |
|---|---|---|---|---|
| **No loss** | Three of 60 s | 137, 138, 138 | **187, 183, 182** | 190 |
| **1% loss** between all regions | Three of 10 s | 141, 156, 140 | **202, 196, 185** | 220 |
| **100,000 transfers/s** | Three of 10 s | 196, 199, 194 | **254, 272, 258** | 280 |
| The distances alone | | 110 | 140 | |

None of these runs had a change of view under load.

[Mysticeti](https://github.com/asonnino/mysticeti) 885ae9f, the quickest other engine that we could run, had a p50 / p99 of 365 / 800 on the same
machines as the runs without loss. With 1% loss its median was over 3 s. Each is one run of 15 s with little tuning, fsync, and 20,000 transactions/s of 128 bytes. Its figures
come from its histogram `latency_s`. It checks no client's signature, executes nothing and gives no receipt.

![The slowest wait in each region and second, during the run with a p99 of 187.](a-minute.svg)

| Cost, in a run of 60 s without loss | Median machine | Busiest machine | Target |
|---|---|---|---|
| Processor time in cores, with the kernel and the tunnels | 1.60 | 2.07 | 1.7 for the median |
| Resident memory, in MB | 330 | 347 | 350 |
| Sent, in MB/s. The transfers themselves are 2.8 | 4.1 | 6.1 | 8.4 |

A validator's log grows by about 3.6 MB/s, which is 315 GB a day. That was measured with 0.4.0. Release 0.7.0 [writes less at a high load and more at a low one](#release-070-beside-060-on-one-machine).

### Where the time goes

This is the path of a transfer from San Francisco, the furthest region. The stages are means of
[`switchyard_stage_seconds`](../../docs/operations/monitoring.md) there.

| Step | Least | Measured |
|---|---|---|
| The distances between regions | 140 | 140, by the map |
| Waiting for a batch, and checking it (`intake`) | 0.1 | 1.4 |
| Waiting for the leader's next proposal, which comes every 10 ms | 0 | 5, by arithmetic |
| Checking signatures, at the leader and again at the others (`check`) | 0.2 each | 1.2 each |
| Executing (`execute`) and making the receipt (`receipt`) | 0.1 | 0.9 |
| Syncing before the vote and before the seal (`fsync`) | 0.2 each | 1.1 each |
| The rest: hops within a region, and the slowest members of each quorum | 0 | About 21, by subtraction |
| The median wait there | 141 | 173 |

A hop within a region takes about 1.5 ms on these machines, and [relays](../../crates/consensus/engine/README.md#routing) add four such hops.

## The night

[The night](../../crates/testing/harness/README.md#the-night) has 100,000 signed submissions and 200,000 reads a second, on 300 million accounts. Two members send 80% of them.
These runs had 49 machines of 8 cores with AVX-512 IFMA, and an MTU of 1,500. Most lasted 12 to 45 s. `bench` often fell behind its schedule, and the waits include that.

The result depends on how much processor time other tenants take. The *quieter* machines lost about half a core at the median, and ran 35ecb293, which lacks the release's last fixes.
The *noisy* ones were two sets that lost over one core, and ran the release's code. In each set, the worst machine lost over four. Each figure is **one run**, and those beyond the target are in bold.

| Case | Quieter machines | Noisy machines | Target |
|---|---|---|---|
| p99 of the reference load under 0.6.0 | 181 | 427, 352, 317, 364 | |
| The same under 0.7.0 | **186** | 364, 225, **399**, 300 | No worse |
| p99 of the night | **269, 240, 2,933** | **1,761, 1,925, 1,642, 8,192, and over 10 s** | 230 |
| Thousands of reads served a second in those runs | 200, 200, **143** | **152, 132, 85, 38, 26** | 200 |
| p99 with `--step`; of the reference load with `--burst 10` | **973**; **376** | | 350 |
| p99 before a flood of reads; during it | 1,925; **3,621** | | 10% more |
| p99 of 100,000 plain transfers a second; of 175,000 | 189; not run | **517**; **7,094** | 400 at 250,000 |
| Plain transfers committed a second, of 500,000 offered | About 290,000 | | 90% of the capacity |
| Slowest transfer when the leader freezes | 573 | | 800 |
| p99 while five validators stop for 20 ms in every 60 | 250 | | 25 more |
| p99 among 16 liars | **1,253** | | 500 |
| Slowest transfer when 16 validators restart | **9,667** | | 1,500 |
| Slowest transfer when a member retires | **2,441** | **11,272**, and 737 at a quarter of the load | 1,000 |
| A rolling upgrade that restarts a validator every 3 s | **Waits of over 20 s, and refusals** | | A p99 of 300 |

In the run with 2,933, a busy member's client had lost half its cores. The step and the flood used that client too.

Release 0.8.0 ran the night three times on another noisy set. Its p99 was **1,749, 1,819 and 8,339**, and it served **74, 104 and 30** thousand reads a second.
The journal shows [where that time went](../measurements/where-the-nights-time-goes.md).

A late build of 0.9.0 ran it on a still noisier set, beside 0.8.0. About twenty of those machines lost over two cores. The journal has [every run, and where the time goes](../measurements/the-night-with-slack.md).

| Case | 0.8.0 | 0.9.0 |
|---|---|---|
| p99 of four calm nights | **4,653, 2,744, 7,668, 3,162** | **680, 10,551, 1,311, 2,793** |
| Thousands of writes a second in those runs | 97, 97, 105, 104 | 100, **78**, 102, 106 |
| Thousands of reads a second | **51, 51, 31, 38** | 200, **190**, 202, 199 |
| p99 among 16 liars | Not run | **15,303** |
| Slowest transfer when 16 validators restart | Not run | **10,650** |

![The p99 wait against the load. Each point is one run. Two runs on noisy machines that refused over 1% have no point.](wait-and-load.svg)

The journal has [every run with its build](../measurements/runs-of-0-7.md), and [earlier runs with large packets](../measurements/the-night-under-failures.md).
[`scripts/machines`](../../scripts/machines) makes these runs.

## Release 0.7.0 beside 0.6.0 on one machine

`scripts/measure.sh` ran 234868e (0.6.0) and a42f231a (0.7.0 before its last fixes) in turn, three times each, for 4 or 5 s after a warm-up of 3 s.
All validators and the client shared one machine with 32 cores without AVX-512 IFMA, and kept their data in memory. Figures that became worse or miss a target are in bold.

| Case | Figure | 0.6.0 | 0.7.0 |
|---|---|---|---|
| 49 validators on `wan5.toml`, 4,000 transfers/s | p99 under `panel` | 268, 261, 262 | 217, 217, 188 |
| | p99 under `pbft` | 302, 292, 278 | 275, 252, 235 |
| | p99 under `hotstuff` | 385, 352, 372 | **397**, 355, 323 |
| | p99 under `raft` | 260, 269, 233 | 269, 230, 193 |
| | Bytes of log for each transfer | 210, 218, 215 | **221, 247, 268** |
| | A validator's memory, in MB | 235, 248, 235 | **374, 385, 373** |
| 4 validators without delay, 70,000 transfers/s | p99 | 288, 121, 101 | 35, 34, 33 |
| | Cores for each validator | 4.3, 3.9, 4.1 | 3.3, 3.2, 2.7 |
| | Bytes of log for each transfer (target 160) | 161, 152, 155 | 131, 131, 131 |
| | A validator's memory, in MB | 343, 334, 330 | **587, 615, 639** |
| 4 validators without delay, 1,000 transfers/s | p99 | 11, 9, 8 | **24, 22, 22** |
| | Cores for each validator (target 0.3) | 1.16, 1.05, 0.92 | **0.35**, 0.30, 0.24 |

## Other cases

Each row is **one run** of 8 to 10 s. Misses are in bold.

| Case | Result | Target |
|---|---|---|
| p99 with 5% loss | 208 | 350 |
| p99 with 1% loss, and 45 Mbit/s from each region to each other | 217 | 300 |
| p99 under `pbft`; `hotstuff`; `raft` | 216; 326; 197 | 225; 340; 200 |
| Slowest transfer: leader killed; frozen | 367; 535 | 400; 550 |
| Leader frozen, with 1% loss; at 100,000/s | 545; 762 | 700; 900 |
| Three of the leader's neighbours frozen; its whole region | **664**; 772 | 600; 1,000 |
| p99 while the leader stops for 30 ms in every 100 | 225 | 236 |
| p99 with every third validator frozen | 250 | 320 |
| Honest members' p99 among 16 [liars](../../crates/testing/liars/README.md) of the kind `scheme` | **766** | 600 |
| p99 with `--burst 10`; with `--burst 4 --dominant-member 0.8` | **480**; **387** | 350 |
| `--file-lines 150000`: time to clear; the others' p99 | **805**; 199 | 800; 230 |
| p99 at 150,000/s | 411 | 1,000 |

![The slowest wait in each region around a frozen leader.](frozen-leader.svg)

## Larger networks

These runs had 60,000-byte packets. Among 199, each validator had a machine of two cores.

| Validators | Result | Target |
|---|---|---|
| 199 | p99 311, 312 and 328 in three runs of 12 s | 400 |
| 199, with the leader killed | Slowest transfer 676 | 1,500 |

Earlier builds of 0.5.0 carried the load [among 1,000 validators](../measurements/runs-with-199-and-1000.md), eight to a machine. Two runs in which a machine with one core had to lead failed.

## On one machine

`scripts/measure.sh CASE` runs all validators and the client on one machine. The journal has such figures for
[other maps](../decisions/a-pace-that-swung.md), and for [each command and the Python client](../checks/a-third-reading.md) on a founded network.

`VALIDATORS=16 scripts/soak.sh` ran for an hour at 20,000 transfers/s, with 60 switches and 60 restarts, and its folders in memory. All 72 million transfers settled.
The p99 was 280 in the first five minutes and 282 in the last, and up to 743 while other work shared the machine. The median validator's memory rose from
368 to 427 MB in 25 minutes, and was 437 at the end.

## The Python client

One Python process with 2,000 calls in flight shared four cores with a test network of four validators, on a machine that was busy with other work.
Each figure is from one run of 10 s on development builds of 0.7.0, and every balance was checked.

| `clients/python/bench.py NET` | Calls a second | Median | p99 | Processor time for each, in all threads |
|---|---|---|---|---|
| Single payments without names | 26,000 | 75 ms | 117 ms | 49 µs |
| Latest balances, with `--reads 10000` | 66,600 | 29 ms | 54 ms | 33 µs |

## The adapter and the ledger

On 32 cores with four validators on `wan5.toml`, an adapter of 0.7.0 before its last fixes kept up with 20,000 payments a second in JSON, and 5,000 in ISO 20022.
In the worst of [three runs of 10 s](../measurements/the-adapter-on-a-quiet-machine.md), it added 8.7 ms to the median wait in JSON and **13 ms** in ISO 20022. The target is 10.

In [the ledger's benchmark](../measurements/what-an-accept-costs.md) of 0.7.0, placing a hold costs 1.5 to 1.8 times a plain line, and accepting one 1.8 to 2.0 times. The target is 2.
A hold that expires costs about 3 times a plain line, together with its release.

## What stands in the way

| Miss | What is known |
|---|---|
| Bursts | The busiest member waits longest. By arithmetic, a relay must send about 50 MB/s in a burst, which is probably more than these machines' tunnels carry. A leap from nothing to 100,000/s also costs up to 1.7 s at first. |
| Frozen neighbours | They disperse the leader's shards and sit on its panel. Validators now notice both sooner. That [gained about 90 ms](../checks/what-the-large-drills-found.md#three-frozen-neighbours) on one machine, and has not been timed on separate ones. |
| Liars | Sixteen liars and one honest complaint change the view, and a third of the successors lie too. Runs had 8 and 22 changes in 10 s. With all 49 on one machine, the p99 among them is [several seconds](../checks/what-the-large-drills-found.md#not-mended). |
| An uplink that is narrower than the traffic | Commits go on more slowly, and the rest of the load waits in its clients. Behind 4 Mbit/s, 7 validators settle 2,000 transfers a second, and 16 settle 400. When the uplinks first fill, commits can pause for up to about 5 s, and the leader often changes. Give validators [enough bandwidth](../../docs/operations/running.md#bandwidth). |
| Growth | Every validator receives and executes every transfer, so more validators add no capacity. |

No release has been timed on 49 separate machines for longer than four minutes, or at ten times its capacity.
