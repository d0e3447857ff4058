# A submission was ordered for a whole minute

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** A transfer under the name `invoice+refused`, which had no first try, came `after` a payment that had settled. Its validator proposed it
in 4,329 empty blocks, and answered `expired` after a minute, where the API promises `out_of_order` after two seconds.

**Cause.** The ledger also says `OutOfOrder` for a missing first try or an undecided claim. The gateway knows only of `after` and offsets. Those were met,
so it sent the submission back at once, and its wait began anew each time.

**Fix.** A submission keeps its first deadline. That alone would have changed nothing, since those that are ready go back before the overdue are refused.
So one that is left out again, although all that it names has been committed, now stays until its deadline.

**Test.** `a_retry_without_a_first_try_…` in `crates/settlement/gateway/tests/api/order.rs`.
