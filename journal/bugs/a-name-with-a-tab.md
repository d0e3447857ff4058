# A job's name had a tab

**Found by** a model that tested the paying commands.

**How it showed.** `--only-refused` found none of the lines of a job whose name had a tab inside.

**Cause.** A file of results has a space for each control character, so it named another job.

**Fix.** `submit` begins no job under such a name. One that has been begun goes on, and its results work once the tab is put back.

**Test.** `a_new_job_takes_no_name_that_its_results_cannot_hold`. **Cost.** A script that makes such names must change.
