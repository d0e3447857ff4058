# An upgraded adapter misjudged the pace of its reading

**Found by** a model that tried [the wait for forgotten keys](an-upgraded-adapter-paid-a-forgotten-key.md) on real processes.

**How it showed.** The member's own validator was frozen while the new release started on a folder of 0.7.0 with 1,500 old blocks. In four runs of five, the adapter paid a forgotten key again after about two seconds, although it had read all keys after three. Release 0.7.0 pays such a key again at any time.

**Cause.** The adapter judged the pace after one second. But the reading begins with one block and doubles its stretches, and several of the first ones waited a quarter or half a second for the frozen validator. One trace had 7 blocks after 0.9 s, and all 1,507 after 2.9 s.

**Fix.** The pace counts only once the stretches have stopped doubling. Until then the adapter waits on, for five seconds at most.

**Tests.** `payments_wait_for_a_reading_whose_stretches_still_grow` replays that trace on a paused clock, and fails without the fix. On release builds, the case above paid once in nine runs of nine.

**Cost.** On a long chain whose first stretches are slow, a start takes up to five seconds longer instead of one, until the forgotten keys are read.

**What is left.** The adapter still stops waiting if its first second brings no block at all. `payments_wait_for_a_reading_that_begins_late_and_ends_soon` is expected to fail. A slow beginning also counts against the pace once the stretches have stopped doubling.
Always waiting five seconds would end both cases. We did not do that, since it would also hold up every bank whose reading cannot advance, and `an_adapter_that_is_upgraded_in_place_pays_while_it_reads_old_keys` requires such an adapter to pay within two seconds.
