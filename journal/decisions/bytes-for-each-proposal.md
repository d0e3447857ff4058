# What a proposal costs in the log

**Problem.** Proposals now come about 170 times a second among 49, where they came about 73 times, and each writes two checkpoints
and a certificate. We counted the frames of one simulated second at 49 validators on `wan5.toml`, at 500 transfers/s:

| KB/s | Checkpoints before | Checkpoints after | Commits | Proposals and executions |
|---|---|---|---|---|
| `pbft` | 874 | 490 | 442 | 89 |
| `panel`, a member | 620 | 388 | 448 | 100 |
| `panel`, any other | 306 | 306 | 451 | 100 |
| `raft` | 108 | 93 | 352 | 93 |

A signed transfer takes 144 bytes with its fate, outcome and fingerprint, so 20,000 a second are 2.88 MB/s before any of this, and
naming their batches adds about 0.25. By that arithmetic release 0.3.0 wrote about 3.7 MB/s under `pbft`, and this one writes about
4.15 under `pbft` and 4.0 under `panel`. These totals are estimates. The pace later
settled at 100 proposals a second, and [the measured log](../measurements/figures-of-0-5-to-0-8.md#the-main-job) is smaller.

**Options.**

| | Saves, under `pbft` | Verdict |
|---|---|---|
| **Write a checkpoint's unchanged ending once** | 384 KB/s | Built. The lock, a whole quorum, is the same in both checkpoints of a proposal. |
| Keep checkpoints in a ring inside the segment | About 470 more | Not built. Each sync would write two places, and telling a tear from damage would need a second rule. |
| Store one certificate in five | About 350 | Not built. A checkpoint forgets seals and locks on the strength of the commit before it in the log, so a commit cannot be put off. Dropping only its certificate leaves the newest blocks unprovable after a crash. |
| Rewrite closed segments without either | About 840 | Not built. It doubles what is written, which 49 validators on one disk cannot afford. |
