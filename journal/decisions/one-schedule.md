# One schedule

Figures are from the simulator's `wan` example on `wan5.toml`, one run each. *Before* is the commit "Keep the survey's timing example
with the simulator's", which has the new relays and deadline and still the old rules. The order of leaders differs between the two, so
the same seed meets other rows of liars, and differences under about 150 ms mean little.

## The problem

Who led was decided in five files. Placement rested on each validator's own word for how central it was, which steered the lead to
liars, and three more rules existed to undo that.

## The design

`crates/consensus/protocol/src/schedule` holds a map of round trips that both ends have measured, and one kind of probation that grows with each
relapse. All four protocols rank leaders by it. The ranks are each validator's opinion, and each protocol already has a way to agree on
a leader. Only HotStuff, which changes leader without a vote, keeps its bench in the chain. Deriving the whole schedule from the chain
was not built: the chain says nothing while views fail, which is when the schedule is needed.

`Host` went from 16 methods to 12.

## Each rule

PBFT's figures are the slowest transfer in the 3 s after the fault, in ms. Sixteen validators lie, the leader among them.

| Rule | Now | Case | Before | After |
|---|---|---|---|---|
| Central and misplaced, by a validator's own word | The map | No fault, p99 | 193 | 193 |
| Betrayal | The probation on moves | `shy` | 506 | 508 |
| `has_withheld` | One cause of `Standing::Doubtful` | `withhold-from-followers` | 680 | 748 |
| Roll call | Deleted. A missed heartbeat makes a validator doubtful | The leader's region frozen | 747 | 638 |
| | | `mute` | 644 | 719 |
| Attendance | Kept in the engine, since quorums hide who else voted and the panel must know | | | |

Against liars the lead now changes 2 to 4 times where it changed once, because the network goes on to look for a good place.

HotStuff's figures are the p99 over the 8 s after the fault, for two seeds.

| | `shy` | `mute` | `equivocate` | Mean |
|---|---|---|---|---|
| Before: stride, understudy and substitutes | 599, 702 | 627, 439 | 367, 386 | 520 |
| The shuffled order alone | 793, 1,426 | 854, 844 | 515, 828 | 877 |
| With every second round after a failure going back | 782, 614 | 841, 636 | 484, 393 | 625 |
| That, without the roll call and wary rounds of `doubts.rs` | 1,163, 614 | 983, 636 | 484, 393 | 712 |
| After: the third row, as it is now | 601, 605 | 594, 735 | 388, 350 | 546 |

With no fault its p99 is 300 before and 288 after. With 16 killed, from 5 s on, it is 410 and 408.

So the guess that a shuffled order makes substitutes needless was wrong: a third of liars makes rows of three common. One rule of
four lines replaces the three. Its first form let a leader that trips each successor lead for ever, which is why the order moves on
regardless. The doubts were to go as well, and stay, because they gain up to 380 ms.

## Also found

- The order of leaders hashed the epoch's id, which its closing leader could grind. It now hashes only the epoch's number. Whoever
  can choose seats after seeing the order can still form a row; going back, and the bench, bound what that costs.
- A Raft leader that stepped down for a stall stood again at once, and won on the strength of its log. It had been losing only by luck
  of timing. It now lets the others go first.
- A Raft switch that waited for seals added an entry with each election, and ran out of the engine's window in four hours. Treating a
  committed log as no stall was tried first. It left a validator that had missed the commit with nobody to help it elect a leader. So
  elections go on, and add no entry once 64 are waiting.
