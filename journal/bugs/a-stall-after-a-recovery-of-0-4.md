# A stall after a recovery of release 0.4.0

**Found by** a model testing the fixes to recoveries. **Not fixed.**

**How it shows.** Under release 0.4.0, a network goes back an epoch in a recovery and pays on. At its next restart, under any release, every validator is `following`. Another recovery, with
`--accept-loss`, ends the stall and keeps every block.

**Cause.** That release left the mark at the height of the chain that was given up, so the log ends short of it until the new chain has passed it.

**Why no fix is possible.** In that state release 0.4.0 never writes the mark. On four of its validators, ten payments with receipts changed no byte and no modification time of any file outside `data/`,
but for the text log. So take two networks. One stops at block N and is upgraded. The other has its volumes copied while it runs at block N, pays on, has them all put back, and is upgraded. Every validator of the
two has the same files, and so says the same to its peers. If the first votes, so does the second, which then certifies another block N + 1 and undoes receipts that nobody agreed to lose.

| Idea | Why it fails |
|---|---|
| Excuse the mark if the log has seen the last amnesia | So has every backup since. |
| Vote once all peers report the same height | They do in the second network. |
| Look for one's own seal in the peers' certificates | Those were put back too. |
| Compare the files' times of birth | A volume that is put back keeps them. |

Only the members can tell the two apart, and the recovery is how they say so. It keeps every block. The stall is the same at a restart under 0.4.0 itself.

**Test.** `a_network_that_went_back_an_epoch_under_0_4_0_votes_after_the_upgrade`, on a stored sample, is expected to fail. It checks the way out first.
