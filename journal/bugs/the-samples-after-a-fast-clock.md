# The samples after a fast clock

> Superseded by [Paying exactly once, in one place](../decisions/paying-exactly-once-in-one-place.md).

**Found by** a model that tested the clients.

**How it showed.** A sample service ran once on a clock that was an hour fast. With the clock right again, it was told `early` for that hour. Rust's paid no later invoice either.

**Cause.** Both store the signed bytes, whose id holds the time, and signed anew only after `expired` or [a change of key](the-samples-after-a-wrong-key.md).

**Fix.** They also sign anew if the stored id lies in the future. The name keeps both ids from paying. That is not safe without a name, and both pages now say so.

**Test.** `test_the_service_pays_once_its_fast_clock_is_right_again`. CI only compiles Rust's sample; the reproducing script ran it.

**Cost.** Python's signs each unfinished invoice once more in each round.
