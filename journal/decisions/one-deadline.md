# One deadline for a leader

**Problem.** Release 0.3.0 had seven reasons to depose a leader, each added against one liar, and they interacted. A leader that kept
its followers loaded with junk, while two liars ended the epoch every 3 s, settled no honest payment in 70 s. Liars that claimed a
quarantined batch to the followers but not to the leader had honest leaders deposed in turn. A flood of private batches pushed true
claims out of the leader's table. A leader 200 ms late with everything was never replaced.

## What counts against a leader

A follower must not blame the leader for evidence that the leader lacks. With one level of claims it can: 33 claims at a follower
may be only 17 at the leader, which is also what 16 liars and one honest holder look like.

| Option | Verdict |
|---|---|
| The leader proposes whatever f + 1 claim | Ruled out on paper. It ends the quarantine, which is worth 570 ms below |
| Signed claims, forwarded to the leader | Ruled out on paper. A signature for each heartbeat, and 33 checks for each batch |
| Everybody fetches what f + 1 claim, as in Bracha's broadcast | Ruled out on paper. One honest holder would serve a liar's junk to 48 peers |
| A second grade: a batch is owed once a quorum says that a quorum holds it | **Chosen.** One more heartbeat, and one bit for each report |

Each heartbeat now holds its sender's whole list, with eight places for each origin, so a flood can displace only its own origin's
batches. Followers report what the origin reports. A batch stands in the queue of each validator that sent it, since a liar could
otherwise copy an honest batch and bury it in its own queue.

That path takes most of a second. So a validator also times its own batches, and suspects the leader when more than f origins say
that they are waiting. Without that corroboration, unrelated packet losses at 17 validators within the 2 s that a complaint lasts
would depose a leader. This was reasoned, not measured.

## Before and after

The simulator's `wan` example, 49 validators, one run each. Each cell is the slowest transfer and the longest gap, in ms. "After" also has
relays and the new schedule of leaders, so the rows with 16 liars draw other successors, and not all of a difference is the deadline's.
Its warm-up was 4 s instead of 8.

| Case | 0.3.0 | After |
|---|---|---|
| `pbft`: leader killed; frozen | 195, 132; 568, 442 | 193, 136; 532, 413 |
| `panel`: leader killed; frozen | | 282, 206; 550, 453 |
| `pbft` leader: `shy`; `mute`; `censor` | 728, 594; 733, 595; 881, 755 | 540, 421; 548, 440; 305, 192 |
| `pbft` leader 200 ms late | Never replaced; median 368 | 520, 211; median 166 |
| `pbft` leader withholds from followers | 633, 453 | **657**, 379 |
| `pbft` leader equivocates | 308, 170 | **519, 411** |
| 16 drawn, seeds 1 and 2: `shy` | 1,307, 1,187; 711, 592 | 808, 669; 698, 543 |
| `censor` | 1,913, 1,787; 866, 759 | 516, 364; 314, 185 |
| `mute` | 793, 621; 795, 621 | **1,024, 890** with three changes of leader; 687, 626 |
| `slow` | Never replaced; median 370 | 877, 464; 568, 213; medians 230 and 173 |
| `withhold-from-followers` | 574, 445; 828, 643 | **812**, 298 with three changes; 678, 161 |
| `withhold-from-leader` | 195, 14; 196, 14 | **329, 152; 335, 154** |
| `hotstuff`, every third: `shy`; `mute`; `slow` | 890, 701; 842, 589; 745, 366 | 638, 417; 734, 502; 736, 351 |
| `censor`; withholding from followers; from the leader | 435, 244; 669, 511; 483, 91 | **521, 320; 776, 585**; 437, 135 |
| `raft`: leader frozen; `shy` | 651, 582; 806, 732 | 582, 491; 702, 598 |

The bold cells are worse. The equivocator fell to the deadline, and not to split votes as before. Under `withhold-from-leader`, seed 2, nobody
was suspected: the schedule moved the leader. HotStuff's withholders gain about 100 ms from the allowance for a fetch, below. The others
were not traced.

## Each rule by itself

| Rule switched off | Case | With | Without |
|---|---|---|---|
| Timing one's own batches | `pbft` leader `shy` | 560, 434 | 958, 832 |
| The same | Leader 200 ms late | Replaced | Stays; median 361 |
| The mean of past lateness | Leader 200 ms late | Replaced | Stays; median 362 |
| Less slack after a failed leader | 16 `shy`, seed 1 | 819, 669 | 927, 776 |
| Half the slack for a batch that the leader kept back | Leader withholds | 657, 379 | 548, 422 |
| Quarantine | `hotstuff`, 16 withhold | 776, 585; median 205 | 1,348, 961; median 533 |
| One fetch more for a batch that its origin withheld | The same, seeds 0 and 1 | 776, 585; 830, 589 | 681, 476; 777, 562 |
| More time while this machine is starved | Ten real validators on one busy core | No `late` suspicion, 11 and 14 view changes | 75 such suspicions, 27 view changes |

Halving the slack shortens the gap and not the slowest transfer. It is the weakest rule here, and stays because such a leader should not
last longer than one that proposes nothing. The allowance for a fetch costs time, and stays because without it one liar's large batch
deposed an honest leader (`admission.rs`). The starved runs shared their core with other work, so only the kind of suspicion means much.

## What failed

- Followers first reported a quarantined origin's eight oldest batches as they had received them. After a partition their orders
  differed, no batch reached a quorum, and an honest member starved. The seeded suite found it. The origin's choice now goes first.
- The clock ran on through a view change that kept the leader, as a stalled panel's does.
- A successor had its slack halved for its predecessor's incomplete proposals.
- A test said that HotStuff's withholders cost one round. They cost two, before this change as well: the test sampled the round at a lucky
  moment. It now counts lost rounds exactly, and bounds the time.

## What it costs

- A busy network slows the clock eightfold, and a leader can make it busy. The stretch ends after a pipeline and a batch for each origin of
  other work, about 16 MiB. Charging by time to execute would be tighter; bytes are what every follower can count alike.
- A leader can be steadily about 130 ms late, or 240 ms if it makes followers fetch.
- A member that is censored alone waits for three rounds of heartbeats and then the deadline: under 1.5 s at a round trip of 90 ms.
- The code is longer than the watchdog was: about 1,500 lines without tests, against 1,200 with the gateway's spacing of files.
