# A rollback revived a block that was never final

**Found by** a tester, a model, on real processes of release 0.9.0. Release 0.8.0 has it too.

**How it showed.** All validators were killed when only the leader had sealed a block. The other three went on without it, and later lost their data. The members rolled back to the leader's disk.
If the block had opened an account, its number went to a second holder, who then got the first one's payments. If it held a payment that had since been proved `expired`, that settled, and the manual's steps paid it again.

**Cause.** Every draft built on the highest seal. That is right without a rollback, where some answer holds a sealer of every certified block. A rollback has no such witness.

**Fix.** A rollback [builds only on a block that can have no certified rival](../decisions/a-rollback-builds-only-on-final-blocks.md), and `show` and `submit` refuse any other.
The same mistake lay under a half-sealed decision, which a rollback took with whatever that had built on.

**Tests.** `a_rollback_builds_on_no_block_that_fewer_than_a_quorum_have_sealed`, `a_decision_that_few_have_sealed_revives_no_block_under_it` and `a_rollback_that_another_drafter_has_built_on_a_lone_seal_is_refused` failed first.
In the simulator, `a_validator_seals_a_rollback_that_gives_its_seal_up` and `no_rollback_gives_up_a_seal_from_after_its_draft` hold the validators' rule from both sides. Both of the tester's scripts pass.
