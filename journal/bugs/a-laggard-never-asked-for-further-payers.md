# A laggard never asked for further payers

> Superseded by [The upgrade to version 3, and the import of old names](../decisions/upgrade-to-version-3.md).

**Found by** a model that tested [the learning of further payers' names](further-payers-of-earlier-releases.md).

**How it showed.** A validator was down at the upgrade and returned by a snapshot. Under `raft` it paid a further payer's line again, 1,400 for 700, though all its peers held the name.

**Cause.** A copy that began at block 1 counted as whole, wherever it ended.

**Fix.** It counts as whole only if it also reaches the oldest block held.

**Test.** `a_validator_that_has_skipped_the_last_earlier_blocks_asks_its_peers`.

**Cost.** A validator that has pruned past the end of a whole copy asks too, since its note does not say that the copy ended at a revised block. It reads each peer's pages once after each start.
