# Under `raft`, the witnesses could all have missed a recovery

> Superseded by [Freshness is a proof](../decisions/freshness-is-a-proof.md).

**Found by** a model that tested [the followers' lease](a-follower-just-after-a-recovery.md).

**How it showed.** Three validators of five recovered without the other two. For about two seconds, a feed and a new `receipt` showed undone payments on the word of those two.

**Cause.** A majority seals a recovery under `raft`, so 24 of 49 can miss it. Both clients reckoned that number from the Byzantine quorum, and asked 17.

**Fix.** They reckon it from the quorum of the epoch's own model, and ask 25.

**Tests.** `under_raft_all_but_a_majority_can_have_missed_a_recovery`, and `test_the_witnesses_include_a_sealer_of_any_recovery`.

**Cost.** Under `raft`, a read takes 25 validators within reach, as a commit does.
