# An audit counted the money after its last block

**Found by** a model that read release 0.7.0.

**How it showed.** If `audit --archive --until-height` named a block within a commit, the supply, the balances and the held amounts were those at the end of that commit.

**Cause.** The ledger moves by whole commits.

**Fix.** The audit takes back the postings of the later blocks. A currency that one of them has created is still listed, with a supply of 0.

**Test.** `money_is_counted_at_the_last_block_of_the_audit_even_within_a_commit` failed before the fix. It was not shown on real processes.

**Cost.** None that was measured.
