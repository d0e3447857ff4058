# Liars that hold turn after turn (not mended)

**Found by** a model that was testing [the backstop](../decisions/the-backstop.md) in the simulator.

**How it shows.** Among 154 validators, 51 liars hold the backstop's next turns and cost one wait each. A payment expires first.

**Cause.** The rotation is known in advance, and a payment's minute does not grow with the network.

**What was weighed**, on paper only.

- Shuffle the rotation by the network's or the epoch's id. Both are public, so the test's liars would line up in that order just as well.
- Draw the holder from the newest certified block. Validators that differ in that block would differ on the holder, and a new draw at each commit gives up the sure bound of 17 turns at 49.
- Draw it from a coin that no third can foresee. That would work, but takes threshold or verifiable random signatures, and so new keys.

**What was tried**, in that test, with one run each. Neither was kept.

| Change | The payment waited | Why it is no fix |
|---|---|---|
| The wait without its 800 ms of slack | 35.5 s | The bound still grows with f. And the slack is what lets an honest holder take over and fetch, so its turn could end too soon at any size. |
| Liars that hold only every third turn, as if they had had to guess the rotation | 6.4 s | It shows what a coin would gain. Any order that is known in advance lets them line up again. |

A lifetime that grows with the network would also do. It is a new version of the ledger, keeps ids for longer, and changes when both clients take `expired` for final. That was not tried.

**Test.** `liars_that_hold_turn_after_turn_do_not_outlast_a_payment_among_154` is expected to fail.
