# A member's feed lacked its accounts' notices

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** The payee of a hold within one member had a notice in its own feed, and none in the member's. So it was with refusals and with opened accounts.

**Cause.** A notice was added only if the whole holder had no other row, and only for one account.

**Fix.** Effects are computed for each account. The digest of movements covers only the places of submissions, so it is unchanged.

**Test.** `an_account_has_the_same_effects_whoever_else_is_the_holders`. It has not been run without the fix.

**Cost.** A member's feed has two rows for a refusal between two of its accounts. Statements [keep their old rows](a-closed-statement-gained-rows.md).

**What failed.** A row for each opened account took a member's feed from 27 MB to 600 MB, at two million accounts. So such an order still makes one row for a member, which names the first and the last account.

**Why it stays.** A feed hands over a block's rows together with its bookmark, and one block can open millions of accounts. Bounding that takes a new rule for cutting blocks, which would not help for stored ones.
Every adapter would also keep a row for each account for good. The one row names all the accounts, and each account's own feed has its notice.

**That row is no bug.** It was listed as one for a time. But release 0.7.0 gave the same row and documented its range, it leaves out no account, and further rows would change closed statements.
The guide to reading now describes it, and `a_members_notice_of_opened_accounts_names_them_all_and_each_has_its_own` holds it to that.
