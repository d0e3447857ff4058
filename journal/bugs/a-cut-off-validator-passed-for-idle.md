# A cut-off validator passed for an idle network

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** `credits` through a validator without peers waited for ever, while the others paid.

**Cause.** Any quiet stream counted as service.

**Fix.** Only a proof of the latest block counts. A feed that has none for its timeout fails, and can be resumed.

**Test.** `a_quiet_feed_waits_only_while_the_network_is_proved_idle`. It was seen to fail without the fix.

**Cost.** A quiet feed makes four proved reads in each timeout. It also fails in a stall that outlasts the timeout, where it used to wait.

**That cost was a bug.** The manual of release 0.7.0 says that `credits` runs until it is stopped. An older script, in which `credits` must report a loss, failed because the feed ended during the stall before that recovery.
A feed whose time has run out now asks the validators for their status. It goes on waiting if so many lack its next block, and say that they can order nothing, that the rest are no quorum. No block can then be final without a liar among them.
It still fails if it hears fewer, or may ask only one, since a stall then looks just like a cut. Such a failure can take 7 s longer than before.
`a_feed_outlasts_any_stall_of_which_too_many_tell_for_the_rest_to_be_a_quorum` tests both sides, and the older script passes again.

**A feed could still end just as the stall did,** as a model saw on real processes. Validators stop telling of a stall a moment before they serve reads again, and the timeout could run out in that moment.
A feed that has heard of a stall now gets one more timeout before it gives up. `a_feed_has_a_whole_timeout_left_when_a_stall_ends` failed before that.
