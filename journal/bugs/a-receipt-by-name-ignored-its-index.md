# `receipt --name --index` saved every line of the submission

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** The receipt that was meant for one employee showed the others' salaries.

**Cause.** `--index` required `--id`, but the parser waives that for a member of a group when another member is given. The code for names never read the index.

**Fix.** `--index` conflicts with `--name`. An index is a place in one block, and the results that give it give the id too.

**Test.** `a_retry_may_be_given_its_jobs_name_and_a_receipt_by_name_takes_no_index`. With the program of 0.7.0 it fails at an earlier line, so this part was not seen to fail.

**Cost.** None.
