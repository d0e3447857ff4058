# Junk parity

**Found by** a model that read the code for what a lying peer can reach, and ran patched peers against unchanged validators.

**How it showed.** Eight liars of 25 sent one honest validator parity for segments that it held. Its consensus thread was fully busy, no peer was throttled, and nothing committed.

**Cause.** A turn that was timed by the clock was charged 2.5 ms at most, so that a busy machine could not exhaust an honest peer's savings. A long turn thus outlasted its own debt.
And an item of 15 bytes could name a group of 255 segments, each of which was looked up.

**Fix.** A turn that the clock finds long is charged the thread's own time. That is read at most once a millisecond, so short turns stay nearly free. This covers any costly input, not only parity.
Parity for a larger group or shard than an honest sender makes closes the link, which also bounds the decoder's work space. A group's segments are counted in one walk.

Three leads of the same kind were mended with it:

- A leader got a new ration for idle parcels with each plan that claimed a new process. The debt now passes to its next hand.
- Any peer could push everybody's early pieces out of their shared room. Now whoever has the most there makes room.
- From 190 validators on, the liars' least shares of the room for incomplete frames came to all of it. The room now grows with them.

**Tests.** `a_long_turn_is_charged_for_all_its_work_and_not_for_waiting`, `parity_beyond_what_an_honest_sender_makes_ends_the_link`, and two in `routing/tests.rs`.
The larger room has no test of its own: it is now defined as the product that it failed to be.

**Cost.** Up to 1,000 more system calls a second. The least buffer cap grows from 190 validators on, by 130 MiB at 1,024.
