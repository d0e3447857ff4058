# An offline order was called expired after a loss

> Superseded by [Recoveries without dates](../decisions/recoveries-without-dates.md).

**Found by** a model that tested the [revised rules](../decisions/revising-the-ledgers-rules.md), before their release.

**How it showed.** Right after an accepted loss, `order send` refused a file that held for 24 hours as `expired`. The same file settled half a minute later.

**Cause.** The file has one id for each half minute. The present one was older than the decision, and the command passed on the validators' verdict on that id as one on the order.

**Fix.** While the file holds, `expired` makes the command try again, and at its timeout exit with 3. The order's name lets only one id take effect.

**Test.** `an_offline_order_is_not_called_expired_although_a_loss_has_outdated_its_present_id`.

**Looked at too.** A job's claims by id are dated back as well, but their refusal already ends in exit 3.

**Cost.** Such an order waits up to 30 s.

**A second cause.** Another model found that with `--validator` the command still gave up at once. One validator's `expired` counts as an unknown outcome, which the loop did not know.
It now waits then too, and keeps exit 4 if time runs out. The test is `an_offline_order_waits_for_its_next_id_at_a_single_validator_too`.

**Offline keys in a row.** Three validators' new keys, signed together and sent in turn, took 0.2, 28.1 and 28.0 s. A new key is crowded out if its id is dated less than 5 s after the last one took effect,
so each waits for its file's next id, for up to 35 s. Judging by the block's time would end the wait, but that refusal would no longer be final. A timeout is exit 3 with nothing done, so this was left, and the runbook says so.
