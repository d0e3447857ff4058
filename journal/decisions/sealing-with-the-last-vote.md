# PBFT's commit vote is the seal

**Problem.** A receipt needs a quorum's signatures on the executed block. PBFT's own votes say nothing of the outcome.

**Options.** Both were built.

1. *Seal after the decision* (47291d8): prepare, commit, then seal in a constant round. It needs no execution ahead of
   the decision. The network alone costs it 228 ms at p99.
2. *Seal with the last vote* (b59ea78): execute while the prepares travel, and let the commit vote sign the header.
   The ledger must be able to undo a fork. The floor is 179 ms.

**Measured** on 49 separate machines with the reference round trips, 20,000 transfers/s for 15 s. The first is 17c5065
or a few commits later with b59ea78 reverted; the second is 17c5065.

| | p50, ms | p99, ms |
|---|---|---|
| After the decision, two runs | 249, 229 | 293, 292 |
| With the last vote, one run of 17c5065 | 161 | 224 |

The medians depend on where the seed puts the busy members, and the p99 much less.

**Choice.** The second. It gains more than the 49 ms that the floors predict, probably because it also saves a third
of the votes and a sync.

**Cost.** Rollback in the ledger, a tree of forks in the engine, and reads that must ignore what is uncertified. The
design review found two ways for a lying leader to jam that tree, which the first option would have had too, and one
late execution of a lost fork, which it would not. Raft still seals after its decision: nine seals of an entry that was
later overwritten, and 16 members that turn liar after a switch, would make a certificate.
