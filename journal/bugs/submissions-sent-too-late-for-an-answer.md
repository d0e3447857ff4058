# An overload sent submissions too late for an answer

**Found by** a model measuring release 0.7.0.

**How it showed.** Under a lasting overload, submissions ended with an unknown outcome, and not as `busy`.

**Cause.** By reading: the client's backlog gives each free place to the oldest submission. Once the queue is as long as the timeout, that one has almost no time left, so it is sent and then times out.

**Fix.** A submission that has not been sent stops waiting for a place 4 s before its timeout, or after three quarters of a shorter one. It fails as `busy`, with nothing sent.

**Test.** `a_submission_whose_turn_comes_too_late_for_an_answer_is_not_sent`. It was seen to fail without the fix.

**Cost.** Such a submission fails a little sooner.

**What is left.** The large overload was not run again, so there may be further causes. A submission that a validator has called `busy` still ends as unknown, since that validator may lie.
