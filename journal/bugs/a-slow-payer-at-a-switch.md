# A switch expires the payments of a client with a slow clock

> Superseded by [Recoveries without dates](../decisions/recoveries-without-dates.md).

**Found by** a model that tested the tie of unnamed ids to their era, which caused it. **It is open, and no cure has been tried.** The tie stays, since without it an undone payment can settle twice.

**How it showed.** With a clock 10 s slow, every unnamed payment in flight was `expired` at a switch to or from `raft`, and at a new key. With 3 s, none was. No money was lost.

**Cause.** A client cannot tell its own slow clock from a chain that is ahead, so it ties the id. Every change of keys or fault model ends an era, not only a recovery.

**To try.** Let a tie end only at a recovery, or have the client sign anew after a witnessed `expired`.

**Test.** [Generations](../decisions/recoveries-without-dates.md) have replaced tied ids, and `the_payment_of_a_payer_whose_clock_is_slow_outlasts_a_new_key_and_a_switch_to_or_from_raft` passes.
