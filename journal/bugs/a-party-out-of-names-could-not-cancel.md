# A party that was out of names could neither join nor cancel a deal

**Found by** a model that read the code.

**How it showed.** The commands failed with `out_of_names`, so a party could not stop a deal until midnight.

**Cause.** Each join and cancellation took a name, although that only makes the ledger keep the deal's end for good.

**Fix.** After `out_of_names`, the client sends the line without a name.

**Test.** `an_account_that_is_out_of_names_is_told_so_and_stops_nobody_else`. It was seen to fail without the fix.

**Cost.** If every line of a deal was sent so, its end is forgotten 65 s after its deadline, and only a statement shows it.
