# After pruning, `--only-refused` paid a reference that a spreadsheet had rewritten

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** A refused line with the reference `000123` was paid with `123`. The same file was refused while the block was held.

**Cause.** A pruned receipt counted as showing no change.

**Fix.** If the block is pruned, a reference that a spreadsheet may have written stops the file, until `--checked-references` states that the user has compared them.

**Test.** `nine_days_later_on_a_network_that_prunes_nothing_pays_twice_and_a_killed_job_finishes`. With the program of 0.7.0 it fails at an earlier line, so this part was not seen to fail.

**What was rejected.** A digest of each reference in the results would make them unreadable for release 0.7.0.

**Cost.** Late retries of lines whose references are plain numbers need that option.

**Why that stays.** The ledger keeps only a hash of the whole job, and the file of a retry may have only some of its lines, with any of them mended. So nothing tells `4711` from a `0004711` that a spreadsheet has rewritten.
`a_pruned_refusal_is_retried_with_the_number_that_was_its_reference` is expected to fail.
