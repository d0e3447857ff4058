# An empty survey kept a payment's witnesses away

**Found by** a model that read the code.

**How it showed.** A client that reaches only one validator has that one carry its questions to the others. If it also listed an observer, and its validator had just been away, a payment that needed witnesses got no answer for up to ten seconds.

**Cause.** The client keeps its survey of the validators within reach for ten seconds. It kept an empty one too if it had observers to ask, but those take no question that submits.

**Fix.** Such a question surveys again if the last survey has reached nobody. Reads keep the empty survey, so a client that reaches only observers is as quick as before.

**Test.** `observers::a_validator_that_has_just_come_back_carries_a_submission_although_an_observer_is_listed` in the client's `distrust` tests.

**Cost.** While no validator is within reach, a waiting payment causes a round of status requests for each try.

The test fails with the fix taken out. Its first version did not, since its fake validator answered the survey while it was down.
