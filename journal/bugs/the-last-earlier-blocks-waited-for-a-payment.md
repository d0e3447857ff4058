# The last earlier blocks waited for a payment

> Superseded by [The upgrade to version 3, and the import of old names](../decisions/upgrade-to-version-3.md).

**Found by** a model that tested [the copy of further payers' names](further-payers-of-earlier-releases.md).

**How it showed.** After a stop under load and an upgrade, further payers' lines of the last lists were paid twice under all four protocols, if they were the first payments. So was one at a validator that had been behind.

**Cause.** Earlier blocks that came after the start were copied only once a revised block had come, and an idle network makes none.

**Fix.** Until then a pass also begins when the tip has moved. Each pass ends its page, so a long catch-up would make a page for every few names. After eight pages, a pass therefore waits until the tip has rested for half a second.

**Test.** `earlier_blocks_that_come_after_the_start_are_copied_with_no_revised_one`.

**What is left.** The copy follows the log by one step of the chores, 50 ms, or by that rest. A rerun that is checked before then can still pay. No fix was tried: it would have to hold back named batches while any earlier proposal is uncommitted or uncopied.
`known_bug_an_earlier_block_that_has_just_come_binds_no_further_payer_until_it_is_copied` is expected to fail.

**Cost.** While it catches up through earlier blocks, a validator may write the copy's note at each step.
