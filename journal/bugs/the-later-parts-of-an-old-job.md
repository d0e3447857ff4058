# The later parts and lines of an old job had no receipts by name

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** For a job that was finished after the upgrade, `receipt --name --part` said that no block held its last parts. Python's `receipt` refused every `line` but the first of any old job.

**Cause.** Those parts stand under `NAME+rest`, and validators count no lines under a closed name.

**Fix.** `NameFamily` lists a name's submissions, old parts first and then those of the rest. `Client::receipt` and the look-up in an archive find a part or a line in that list.

**Test.** `every_part_and_line_of_an_old_job_has_its_receipt_by_name`. It was seen to fail with the program of 0.7.0.

**Cost.** Two more reads for such a look-up.

**What is left.** Version 1 kept no results, so its parts are taken to hold 2,000 lines each, as the command's did.
