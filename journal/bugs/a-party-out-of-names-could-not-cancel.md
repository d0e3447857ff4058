# A party that was out of names could neither join nor cancel a deal

**Found by** a model that read the code.

**How it showed.** The commands failed with `out_of_names`, so a party could not stop a deal until midnight.

**Cause.** Each join and cancellation took a name, although that only makes the ledger keep the deal's end for good.

**Fix.** After `out_of_names`, the client sends the line without a name.

**Test.** `an_account_that_is_out_of_names_is_told_so_and_stops_nobody_else`. It was seen to fail without the fix.

**Cost.** If every line of a deal was sent so, its end is forgotten 65 s after its deadline, and only a statement shows it.

**What is left.** `the_end_of_a_deal_whose_lines_had_no_names_is_kept` is the expected failure for that. The ledger cannot keep such ends for good, since the limit on names is what bounds its disk.
The client could search a party's movements, as it does for [a forgotten hold](the-guides-payee-stopped-at-an-old-hold.md). We have not built that. Every look at an old deal that nobody joined would then read up to a month of movements and find nothing.
