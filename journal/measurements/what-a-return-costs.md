# What a return costs

**Result.** `full/switches-16-down` kept every line in its last run, but only just: 9.9 s against 10. `full/panel-mix` was not run
again, so it is not shown to be mended. Other work took a part of the machine during six of the eight runs.

**Problem.** [The eighth check](../checks/the-eighth-check.md) saw 16 of 49 validators return together and vote after up to 18.7 s.

## What it must cost

Eight of them have missed 43 s, and the chain grows meanwhile, so each takes in 1.1 million transfers. At about 2 µs for execution and 1 µs for the log, that
is 3.3 s of a core. Over half were ordered by `raft`, and their signatures take 7.5 µs each, or 4.5 s more. The other eight replay 0.9 million from their own
disks, at about 3 µs. That makes 85 core-seconds before any message is handled, on a machine with about 8 cores to spare. So the signatures had to go.

| Option | Why not, or what it costs |
|---|---|
| Trust a majority's certificate | 25 keys of a past pilot could forge a payment for a laggard |
| Ask 33 peers to witness each stretch | New messages, and a lower bar than the 41 keys that it takes to forge a pilot's end |
| Vote before executing | A seal names the state root, and a vote without a seal helps no commit |
| A snapshot sooner | Not tried. One comes every 40 s, and it is about 100 MB against 160 MB of batches |
| **Follow the proposals' hashes to the exit quorum's seals** | The proposals are fetched twice, and batches wait up to 1 s for that |

It spares nothing while the pilot still runs, nor in an epoch of `raft` that another of `raft` follows. A snapshot of a `raft` epoch is still taken on a
majority's certificate, as it was before.

## Changes

| Change | Gain by itself |
|---|---|
| The trail of hashes | The eight laggards spent 0.5 s on clients' signatures, against about 36 s by the sum above. In the simulator, under 5% of the batches are checked |
| The next stretch is asked of a near peer too, if the last was ample. Every other one had gone to any peer, which bounded a laggard at about 17 MB/s | With the next row, an epoch of `raft` took 1.0 to 1.5 s, not 1.8 to 2.3 |
| The fetcher rests 3 µs for each batch of its backlog, and passes skip what is checked. It keeps its estimate of the line across epochs | Its search took 0.05 of a core in a laggard, and then 0.02, in different runs |
| A replay computes only the last state roots | 1.7 s for 1,315 blocks, against 3.0 s for 1,016. Huge pages went off between those runs too |
| A read takes one step of a commit, and a finality no batch. A laggard's commits have 4 MB | Not timed alone |
| The index of accounts slows down while the validator is not ready | With the row above, a laggard's readers fell from about 0.09 of a core to 0.02 |
| The allocator asks for no huge pages | A start with 2 million accounts, 16 at once: 380 to 400 ms of processor time, against 680 to 990. 138 MB resident, against 163 |

Huge pages have [an entry of their own](../decisions/huge-pages.md). Seven validators at 20,000
transfers/s took 43 and 46 core-seconds with them, and 50 and 43 without, on a crowded machine. The runs below turned them off with `MIMALLOC_ALLOW_THP=0`.

## Every run at 49

All were profiled at 99 Hz. *Other work* is builds and tests that were not paused.

| Drill | Build | Other work | Slowest return | Broke |
|---|---|---|---|---|
| `switches-16-down` | Before | 7 to 17 cores | Gave up in the first epoch of `raft` | `complete`, `progress`, and what follows from giving up |
| `panel-mix` | Before | 1 to 8 cores | 4.7 s | `progress`: a wait of 12.5 s |
| `switches-16-down` | The trail | 10 to 17 cores from the return on | 32.3 s | `progress`, `recovery` |
| `switches-16-down` | All but near peers and pages | 7 to 17 cores | Gave up in the first epoch of `raft` | As the first |
| `switches-16-down` | All but near peers | None | 11.3 s | `recovery` |
| `switches-16-down` | All | Half of the machine early on, so they missed 89 s, not 43 | 11.0 s | `recovery` |
| `switches-16-down` | All but pages | About 8 cores at the return | 11.2 s | `recovery` |
| `switches-16-down` | All | None | 9.9 s | |

**The long wait for readiness** came back in the first and fourth runs. A validator votes once it has reached where its peers were at its start, but is ready only
near the tip. On a full machine each returning validator's verifier got 0.06 to 0.1 of a core, no more than those that kept up, so it never gained on a chain
under `raft`. The eighth check's wait was after the last switch and left no profile, so the same cause is only likely there. The last four runs had no such wait.

## A restart

In `panel-mix`, 221 starts took 68 of the validators' 732 core-seconds before they had any link, or 0.31 s each. Hashing took 15 s of that, and copying and reading 13 s.
The first second with links took 91 s, of which readers took 14 s and handshakes 8 s. Zeroing fresh pages took 57 s over the whole run.
So starts are at most a fifth of that drill's work. Its backlog builds up while there is no quorum, and drains at 20,000 to 35,000 transfers/s.

## Two tests that had been made easier

Both are as they were before b5e7180 and 2284a5e. Both failures came from starved machines, and were seen with the two drills side by side on two cores that other work shared.

| Test | Cause | Change | Passed before; after |
|---|---|---|---|
| A censor loses its place within 6 s | Any strain slowed the leader's deadline 64-fold, which left only the backstop | Under a slight load, strain does not excuse a leader that keeps only a few origins waiting | 1 of 4; 4 of 5 |
| 13 validators use relays | Pings waited for cores, so no site formed | If there are no circles, sites are drawn again with an allowance of six times the strain | 0 of 4; 5 of 5 |

**On two cores they can still fail.** The pair then ran 12 times, while the machine's load rose to 157. The censor's test failed twice. The other failed once, by a gap of 5.5 s
between receipts, and always used relays. On 32 cores all 28 tests of the drill passed, in one run.

The 13 validators' p99 was 1.6 to 3.0 s without relays, and 1.4 to 6.4 s with them. The other work differed between those runs, so relays are not shown to help a starved machine, and may hurt.
