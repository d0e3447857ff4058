# The later parts and lines of an old job had no receipts by name

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** For a job that was finished after the upgrade, `receipt --name --part` said that no block held its last parts. Python's `receipt` refused every `line` but the first of any old job.

**Cause.** Those parts stand under `NAME+rest`, and validators count no lines under a closed name.

**Fix.** `NameFamily` lists a name's submissions, old parts first and then those of the rest. `Client::receipt` and the look-up in an archive find a part or a line in that list.

**Test.** `every_part_and_line_of_an_old_job_has_its_receipt_by_name`. It was seen to fail with the program of 0.7.0.

**A wrong receipt that the fix gave.** Version 1 kept no results, so its parts were taken to hold 2,000 lines each. A program could cut a job differently, or mix payers, and then got another line's receipt.
The client now counts the payer's lines in each old part's receipt, unless a list had claimed the name. `a_line_of_an_old_job_is_counted_among_its_payers_lines_however_a_program_cut_the_job` shows it.
That was not enough: a payer that has shared a submission can have further parts after a gap in their numbers, and `a_line_that_follows_a_gap_in_its_payers_records_has_its_receipt` failed with `not_found`. After a shared part, the client therefore searches the payer's old movements.

**Cost.** Two more reads for such a look-up, and one for each old part that is counted. If one of those is pruned, so is the answer.
