# A closed statement gained rows

**Found by** a model testing an unreleased fix on real processes.

**How it showed.** A refusal within one member was one row in the statement that 0.7.0 gave, and two rows in the new program's statement of the same period.

**Cause.** [The fix for members' feeds](a-members-feed-lacked-its-accounts-notices.md) changed the rows of old blocks, and statements shared those rows.

**Fix.** A statement has a notice or a refusal only as a line's sole row, as in 0.7.0. Feeds keep the added rows, since a payee answers holds from its feed.

**Test.** `a_feed_has_rows_for_both_accounts_and_a_statement_stays_as_in_0_7_0`. It was seen to fail without the fix.

**Cost.** A member's feed can have rows that its statement lacks. None of them moves money.

**The rest.** A member's statement lacked the payee's notice of a hold within that member. The blocks of [version 4](../decisions/what-version-4-must-change.md) have it, and the test above now crosses an activation. `a_members_statement_has_the_notice_of_a_hold_between_its_accounts` was the expected failure.
