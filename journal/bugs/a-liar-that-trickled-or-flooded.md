# A liar that trickled or flooded held a client

**Found by** a model that tested the clients. The trickle was a caveat of the manual.

**How it showed.** A validator that sent 32 MiB messages of empty answers stopped Python's event loop for seconds, at 1.9 GB. One that signed `expired` for
everything stayed Python's first choice. A byte now and then held a Rust call for up to an hour, and an empty message a Python call for five minutes.

**Cause.** Answers to nothing were ignored, and replies of 64 MiB were decoded. Python did not suspect a refuser. Any byte counted as progress.

**Fix.** Both clients take replies of up to 4 MiB, and end a stream that answers more than was sent. Python also ends one that floods it with empty messages, and
suspects a refuser once the answer has come. Bytes prolong a call only at 2 kB/s, or while the client's own may still be on their way, for five minutes
at most, and not once f + 1 have said `behind`.

**Tests.** `a_stream_that_answers_more_than_was_sent_is_left`, `a_trickle_prolongs_no_wait`, `test_a_stream_that_floods_is_ended`,
`test_empty_messages_do_not_hold_a_submission_past_its_timeout` and `test_a_validator_whose_signed_refusal_a_receipt_belies_is_left`. The older test of a line's wait now
delivers a full packet each time, where it delivered one byte.

**What was left.** A liar that sends 2 kB/s still got the five minutes. See [the roll call](junk-passed-for-a-slow-line.md).

**Cost.** A line under 2 kB/s a connection gets no extra time.
