# A party that was out of names could neither join nor cancel a deal

**Found by** a model that read the code.

**How it showed.** The commands failed with `out_of_names`, so a party could not stop a deal until midnight.

**Cause.** Each join and cancellation took a name, although that only makes the ledger keep the deal's end for good.

**Fix.** After `out_of_names`, the client sends the line without a name.

**Test.** `an_account_that_is_out_of_names_is_told_so_and_stops_nobody_else`. It was seen to fail without the fix.

**What the fix caused.** If every line of a deal was sent so, the ledger forgets its end 65 s after its deadline, and the deal was then `unknown`.
The client now searches the parties' movements backwards from the deadline, in spans that double, for the deal's last line. That has settled or cancelled the deal, or it is a join, and then the deal has expired.
It reads every party's movements, since a cancellation is only among its own party's. A client that is bound to one validator asks them all, or one liar could hide the settlement and have the deal called expired.
`the_end_of_a_deal_whose_lines_had_no_names_is_found_once_the_ledger_has_forgotten_it` failed without that.

**Cost.** A look at an old deal that nobody joined reads up to a month of each party's movements, for one timeout at most, and is still `unknown`.

**What is left.** The search fails once it meets pruned blocks. The ledger cannot keep such ends for good, since the limit on names is what bounds its disk.
`the_end_of_a_deal_whose_lines_had_no_names_is_kept` is the expected failure for that.
