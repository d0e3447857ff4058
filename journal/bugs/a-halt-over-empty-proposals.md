# A validator that held only kept blocks halted after a loss

**Found by** a model testing release 0.7.0 on real processes. **Only its message is fixed.**

**How it shows.** An idle network changes its leader after the backups, and the members later go back to those. A validator that was off halts, and said that a block which stands was not on the chain.

**Cause.** A change of leader commits proposals that make no block. The decision gives those up, and a log cannot take a commit back.

**What was done.** The message now names those proposals too. The operator moves `data/` away, as for any validator that has missed a loss, and nothing is lost by that.
Rewinding the log was not attempted, since [an earlier automatic deletion](a-copy-of-a-given-up-chain.md) lost the last copy of a block.

**Test.** `known_bug_a_validator_that_holds_only_kept_blocks_halts_after_a_loss` is expected to fail.
