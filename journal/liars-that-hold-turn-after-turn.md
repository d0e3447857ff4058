# Liars that hold turn after turn (not mended)

**Found by** a model that was testing [the backstop](the-backstop.md) in the simulator.

**How it shows.** Among 154 validators, 51 liars hold the backstop's next turns and cost one wait each. A payment expires first.

**Cause.** The rotation is known in advance, and a payment's minute does not grow with the network.

**What was weighed**, on paper only.

- Shuffle the rotation by the network's or the epoch's id. Both are public, so the test's liars would line up in that order just as well.
- Draw the holder from the newest certified block. Validators that differ in that block would differ on the holder, and a new draw at each commit gives up the sure bound of 17 turns at 49.
- Draw it from a coin that no third can foresee. That would work, but takes threshold or verifiable random signatures, and so new keys.

**Test.** `liars_that_hold_turn_after_turn_do_not_outlast_a_payment_among_154` is expected to fail.
