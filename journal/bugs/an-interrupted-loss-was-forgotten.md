# A later loss dropped what an interrupted loss had kept

**Found by** a model that tested what losses keep, on real processes.

**How it showed.** A loss kept a freeze and a new key, but was only half sealed. A second decision finished it while the only holder of those proofs was away. After a further loss to the same backups, the frozen account and the replaced key paid, and nothing was listed.

**Cause.** The drafter looked for a loss's orders in the proposal that its handoff certifies. That was the finishing decision's, which only adopts the first one's orders.

**Fix.** It follows that proposal's parents to the decision that the handoff's header names, and takes its orders too.

**A wrong guess.** Matching any stored proposal by the decision that it names would be simpler. But headers do not hold the orders, so a liar could then add an account's key of its own.

**Test.** `a_later_loss_keeps_what_an_interrupted_one_has_kept` failed without the fix.

**Cost.** None.
