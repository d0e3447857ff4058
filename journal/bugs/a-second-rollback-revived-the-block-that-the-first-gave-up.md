# A second rollback revived the block that the first gave up

**Found by** a tester, a model, on real processes, just after [the rules for a rollback's base](../decisions/a-rollback-builds-only-on-final-blocks.md) were written.

**How it showed.** All backups held a payment's block as sealed. The first rollback had too few of them, and gave it up, so the payment expired and was signed anew. A second rollback had all the backups, or the block's receipt, and built on it. The manual's steps then paid twice.

**Cause.** Each rule showed that the protocol had certified no rival. A recovery's block is a rival that the protocol does not make.

**Fix.** No sealed block counts that a known recovery has given up. That is the test by which a validator with the block's certificate counts as being on a given-up chain.

**Test.** `a_second_rollback_revives_no_sealed_block_that_the_first_has_given_up`, for a quorum's seals and for a receipt.
