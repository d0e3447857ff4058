# Two tests of the clients that were eased

**Found by** a model that read the history. Commits 8c8d1bf and 4dcbff0 each changed a test that had failed. Both tests are as they were again.

**Copies to a stalled network.** 10,000 submissions were to cause fewer than 10,000 copies. Time alone brought 1,200 tokens a second, so the count grew with the machine's slowness, and the
bound had been made to grow too. Now time brings one second's worth after the last answer, and then a twentieth. Tests: `a_network_that_is_stalled_or_busy_everywhere_gets_few_copies` and
`time_alone_brings_few_retries_until_an_answer_comes`. The cost is that retries after an outage reach their full rate only with the first receipt.

**A frozen validator.** Python watched a stream only after its first pulse, so a validator that froze before that was left only when a payment was late. The test had been made to wait until that
could not happen. A stream is now watched from its start, with a second for the first pulse. Tests: `test_a_frozen_validator_is_left_without_waiting_for_a_payment_to_be_late`, and the one after it.
The Rust client still leaves such a validator by its patience.
