# A stall used up an honest validator's ration of junk

**Found by** two models that tested 0.5.0 under load. After a stall of 62 s, a busy validator answered `busy` to everything for two minutes, and said that it was ready.

**Cause.** It kept up to 6 MB of batches for 65 s. They were then ordered as `late`, which counted as junk against a burst of 2 MiB. Its door could not have known,
since it judges by the newest block's time, and that stands still in a stall.

**Fix.** A late submission is junk only if it was late by a block that had been certified two minutes earlier, which is longer than a validator keeps a batch.

**Not built.** Excusing what was in time at the parent block, as the model that found it proposed, would cover only the first proposal after the stall.

**Cost.** A liar may have submissions ordered that lapsed within the last few minutes, without charge. It could already do so with `early` ones.

**Tests.** `payments_that_become_late_in_a_stall_use_up_no_ration` fails without the fix. `what_was_late_long_before_it_came_is_rationed` holds the other side.
