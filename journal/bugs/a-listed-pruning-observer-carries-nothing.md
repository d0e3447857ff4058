# A listed observer that prunes carried no old block

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** A client that reached only an observer from its list of addresses got no blocks or receipts that this observer had pruned, although validators held them. With `--observer` it got them.

**Cause.** The client turned to the validators, and only a validator within reach could carry a question to one out of reach.

**Fix.** If no validator is within reach, the listed observers are the carriers. They still get no submission.

**Test.** The finder's script failed before the fix and passes with it. `a_listed_observer_carries_what_it_has_pruned_to_a_client_that_reaches_no_validator` has replaced it.

**Cost.** For ten seconds after an outage of all validators, such a client puts its questions for testimony both directly and through an observer.
For as long, it has no validator carry a submission, nor any other question.

**An older test then failed,** which demanded that a client with only observers in reach gets no answer that needs witnesses. The answer was true, and rested on the validators' signatures, which the observer now carried.
That test now demands the true answers from an honest observer. It demands no answer from three that agree on altered ones, whose signatures no longer fit.
