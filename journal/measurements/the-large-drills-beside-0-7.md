# The large drills beside 0.7.0

[Four large drills](why-four-large-drills-are-late.md) missed their limits on time under release 0.7.0. Single runs of commit 2de215ea looked worse, so both builds ran in turn, with the drills and their seeds unchanged and their folders in memory.
Each drill puts 49 validators and their load on one machine of 32 cores. No run broke a promise about the chain, the ledger or an answer.

## On the machine of the earlier runs

| Drill | 0.7.0 | 2de215ea |
|---|---|---|
| `hotstuff-liars-scheming`, steady p99 | Passed at 0.5 s. An earlier run failed at 2.2 s. | Failed at 13.4 s. An earlier run failed at 9.8 s. |
| `pbft-mix`, median | Passed at 2.6 s. An earlier run failed at 4 s. | Failed at 10.1 s. An earlier run failed at 6.2 s. |
| `switches-16-down` | Eight validators voted late. | Eight validators voted late, by up to 15.3 s. |
| `pbft-crashes` | An earlier run failed. | An earlier run passed. |

The earlier runs of 2de215ea had their folders on a disk. In each pair the new build ran first. A build disturbed three further runs of `hotstuff-liars-scheming`: 0.7.0 gave 3.9 s, 2de215ea 7.0 s, and 802b55a2 17.7 s.
The profiles of the first two showed no function that had grown. The steady load takes about 27 of the 32 cores under either build.

## On a fresh machine that ran nothing else

This machine has slower cores, and neither build could carry the load. Every run failed, and every run of `pbft-mix` also broke `complete` once, which we did not look into. The builds took turns, with 0.7.0 first.

| Drill | 0.7.0, in seconds | 2de215ea, in seconds |
|---|---|---|
| `hotstuff-liars-scheming`, steady p99 | 51.0, 27.1, 32.2, 26.8 | 31.7, 21.4, 34.6, 18.5 |
| `pbft-mix`, median | 26.9, 24.6, 24.4, 20.9 | 19.0, 20.5, 18.9, 20.7 |

Two runs of `pbft-mix` under 0.7.0 left 7,212 and 40 transfers without a receipt. Every transfer got one under 2de215ea. The host held back some processor time in the first run of 0.7.0.

## What follows

Where the cores are clearly too few, the new build is no worse. Where they are just enough, it did worse in both runs of two drills, and better in the one run of a third. So a small cost that tips such a machine over is not ruled out.

## Small drills on a crowded machine

These ran once on 2de215ea beside builds, while the load average rose from 35 to 150.

| Drill | Result |
|---|---|
| `small/panel-overload` | Passed |
| `small/panel-banking` and `small/pbft-banking`, seed 2460559008 | Passed, with longest waits of 2.8 and 1.5 s |
| `small/hotstuff-banking`, the same seed | Broke `progress` in 813 of 341,121 checks, with waits of about 11 s against a limit of 10 |
| `small/raft-banking`, the same seed | Broke `progress` in 237 of 341,167 checks, with waits of up to 13.3 s |

Every transfer got its receipt, and no gap between commits exceeded 2 s. The machine was less crowded than the one on which [receipts stopped for a minute](../bugs/pauses-taken-for-something-else.md).
