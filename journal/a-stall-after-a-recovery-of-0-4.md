# A stall after a recovery of release 0.4.0

**Found by** a model testing the fixes to recoveries. **Not fixed.**

**How it shows.** Under release 0.4.0, a network goes back an epoch in a recovery and pays on. At its next restart, under any release, every validator is `following`. Another recovery, with
`--accept-loss`, ends the stall and keeps every block.

**Cause.** That release left the mark at the height of the chain that was given up, so the log ends short of it until the new chain has passed it.

**Why it stays.** A backup that was taken since that recovery ends short of the same mark, and nothing else on the machine tells the two apart. Letting the one vote would let the other vote twice.

**Test.** `a_network_that_went_back_an_epoch_under_0_4_0_votes_after_the_upgrade`, on a stored sample, is expected to fail. It checks the way out first.
