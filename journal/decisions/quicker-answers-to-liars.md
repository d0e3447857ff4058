# Quicker answers to liars

**Result.** No shorter timeout and no larger budget brings the p99 among liars to 500 ms, so nothing was changed.

The two expected failures in `late_machines.rs` have 19 validators, of which six begin to lie, and a member in Frankfurt that sends 30,000 transfers a second. Each figure is one seed, in ms.

## A stalled panel

| After the lie begins | What happens |
|---|---|
| About −55 | The slowest transfer is submitted |
| 40 to 350 | Every fourth quorum still reaches 11 validators. That is too few for a certificate, but it puts off their complaints. |
| 250 to 400 | The complaints are sent |
| 445 | The new view's first proposal is prepared |
| 612 | Frankfurt commits it |

| Patience for a narrow quorum | 110 and a round trip, as now | 180 | 140 | 110 | 80 |
|---|---|---|---|---|---|
| p99 | 664 | 784 | 762 | 746 | 683 |

With a patience of 110, Frankfurt commits at 517, so the first stall alone still misses the target. The leader then seats a stalling panel again, probably because the wide spell was too short for attendance to show the liars.
The way to the leader, the complaints, the claims and the wide round take about 400 ms together. To meet the target, a stalled panel would have to be left without a change of view, which changes the rules of safety.

## Dead relays

The origin revised its plan 15 times in 0.9 s. Meanwhile a validator that lacks pieces asks its circle's mender, which may lie too, and waits a round trip before it asks the origin.

| Change | p99 |
|---|---|
| None | 687 |
| The origin's budget for answers is 2, 4 or 20 times as large | 632 each time |
| The mender gets only 10 ms | 724 |
| Both, with 20 times the budget | 567 |

The last would let any late origin be asked for a copy by everybody, which [once collapsed a network](dealing-pieces.md). It still misses the target.
