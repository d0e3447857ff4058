# A majority recovered, and the rest never knew

**Found by** two models, one checking clients' histories and one testing recoveries.

**How it showed.** A network leaves `raft`. Four of seven validators restore backups from before that, and accept the loss. The other three, cut off from them,
went on calling an undone payment settled.

**Cause.** The decision ended a crash epoch, so a majority sealed it. The three were in a Byzantine epoch, and took themselves to be too many to have all missed a recovery.

**Fix.** A recovery may go back into any epoch, so a validator counts against the smallest quorum that its chain has ever had. Clients rest on that, since only
a validator that is sure of its chain is their witness.

**What we built first, and took out.** A decision took a Byzantine quorum of seals in any epoch. That is as safe, but a `raft` majority could no longer recover, as it can in release
0.5.0, and it did nothing about recoveries that older releases had made. The members' approvals take a Byzantine quorum either way.

**Test.** `a_chain_that_once_ran_raft_is_borne_out_only_by_more_than_a_majority_leaves_out`.

**Cost.** On a network that has ever run `raft`, a validator serves old blocks in a stall only while it hears 24 peers, not 16.
