# `deal make` failed behind an observer

**Found by** a model that reviewed [an earlier fix](deadlines-by-the-callers-clock.md).

**Cause.** The command needs a validator's status, to compare the clocks. That call could not be put as a question, so no observer could pass it on.

**Fix.** A question can now hold it. The client tries that only once the direct call has failed, since release 0.7.0 does not know the question.

**Test.** `a_client_that_reaches_only_an_observer_makes_a_deal`. The fix costs nothing.
