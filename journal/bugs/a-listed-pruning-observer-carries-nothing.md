# A listed observer that prunes carried no old block

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** A client that reached only an observer from its list of addresses got no blocks or receipts that this observer had pruned, although validators held them. With `--observer` it got them.

**Cause.** The client turned to the validators, and only a validator within reach could carry a question to one out of reach.

**Fix.** If no validator is within reach, the listed observers are the carriers. They still get no submission.

**Test.** The finder's script failed before the fix and passes with it. `a_listed_observer_carries_what_it_has_pruned_to_a_client_that_reaches_no_validator` has replaced it.

**Cost.** For ten seconds after an outage of all validators, such a client puts its questions for testimony both directly and through an observer.
