# An archive renewed a receipt that then did not hold

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** `receipt --renew --archive` reported success for a receipt of 0.6.0, and `verify` refused the result under the same checkpoint.

**Cause.** The archive proves a block of version 1 or 2 by all the blocks that follow it. A receipt cannot carry those, and nothing checked the result.

**Fix.** The command checks the new receipt as `verify` would, and refuses with status 1 if it does not hold.

**Test.** `it_takes_an_upgraded_chain_whole_or_begins_where_a_pruned_one_does` failed before the fix.

**Cost.** None that was measured.
