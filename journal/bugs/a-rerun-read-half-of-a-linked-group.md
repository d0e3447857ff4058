# A rerun read half of a linked group

A tester, a model, found this in plain use. A payment file was run again while its first run still paid. In 8 of 25 pairs, one run stopped and showed linked groups as half `settled` and half `not_sent`, although they had settled whole.

The payers' names are read page by page, so at different heights, and the run took the mixture for the job's progress.

A group is included whole, so a split one shows such a mixture. The job is now read again while a group is split and the number of final lines has grown. That ends, since a job is finite, and a reading that has not grown is of one height. Reading every page at one height would have needed proofs of old states.

Test: `a_split_group_is_read_again_while_the_job_gets_on`, in `client/src/job/whole_groups.rs`. The tester's 25 pairs on processes then reported every line as settled.
