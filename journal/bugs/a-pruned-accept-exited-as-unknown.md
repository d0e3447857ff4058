# After pruning, a repeated `hold accept --receipt` exited with 4 for good

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** The repeat said `settled` and then `output_lost`, although the file held that very receipt. Joins, rejects and cancellations shared the code.

**Cause.** The library dropped the reason for which it had no receipt, and the command took any lack for a lost output.

**Fix.** `Answered` keeps the reason, and these commands follow the rule of `transfer`.

**Test.** `nine_days_later_on_a_network_that_prunes_nothing_pays_twice_and_a_killed_job_finishes`. It was seen to fail with the program of 0.7.0.

**Cost.** None.
