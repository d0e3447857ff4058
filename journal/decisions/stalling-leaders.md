# Leaders that keep in touch and do not lead

> Superseded in part by [One deadline for a leader](one-deadline.md).

**Problem.** With 16 liars among 49, an attack's first seconds put PBFT's p99 over 20 s at up to 2,933 ms. In virtual time,
HotStuff liars that do all but propose, or equivocate uncaught, gave 1,048 to 2,042 ms. The bound is 1 s.

**Causes.** A first guess was that `deaf` and `hoard` send no heartbeats. They do, and claim to be central.

- A leader that sent heartbeats could be deposed only for neglect. That waits for a quorum to announce a batch, and then
  for the leader to fetch it: a gap of 1,108 ms under `mute`, with one view change. A frozen leader costs about 470.
- Complaints preferred central validators, and 16 of about 26 that look central are liars. Each cost 550 to 650 ms more.
- An equivocator that nobody caught cost a whole timeout, although its split votes were in every tally.

**Constraint.** Release 0.2.0 runs in the same network, so no message and no rule of the bench changed.

| Option | Verdict |
|---|---|
| Shorten the times for neglect | Ruled out on paper. They must cover a batch that a liar kept from the leader |
| Suspect a leader with nothing under way, while more than f senders' batches are late | Chosen. One of those senders is honest, so the leader has work, and no announcements are needed |
| Check claims to be central by the triangle inequality | Ruled out on paper. A liar can claim the least that is plausible |
| Ignore those claims for a minute after a leader has betrayed the network | Chosen. It also keeps a remote honest leader from being replaced by a liar 3 s later |
| Each complaint names a leader that has already complained | Ruled out on paper. The first complainers know only themselves, so validators would pass through many views |
| Complain at once of a new leader that sent no complaint | Chosen, for one view only. Without that limit it was [dropped before](doubting-leaders.md) |
| HotStuff: a short wait for every leader | Ruled out on paper. With 16 silent, one hasty validator sinks the round |
| The same only after a failed round that more than a quorum took part in | Chosen. Liars that stay out of it are doubted already |
| Shorter HotStuff rounds after a vote, against equivocators | Ruled out on paper. Slow rounds would fail one after another |
| Tell the module when a slot's votes are split | Chosen. It adds one event to the interface, and 16 liars alone cannot cause it |

**What failed.** The first stall rule deposed withholding leaders before their accomplices were in quarantine. Under PBFT
one then succeeded another, and HotStuff lost a second round; two older tests showed it. A validator's own word on
withholders now ranks successors, and only a settled leader that owes its own batch gets the short time.

The test of a dawdling leader delayed it by 300 ms at once, which is now a stall. It reaches that delay in five steps, with the
same assertions.

## In virtual time

49 validators, one run each, in ms. PBFT has the leader and 15 drawn liars for 5 s, with seeds 1 to 5. Its runs came before the wait for a
new leader's complaint and the two mendings above, which also came after HotStuff's.

| PBFT, longest gap | Before | After |
|---|---|---|
| `mute` | 894, 913, 889, 1,509, 1,505 | 438, 456, 481, 784, 481 |
| `shy` | 756, 758, 1,280, 1,330, 1,815 | 432, 447, 427, 729, 439 |
| `withhold-from-followers` | 865, 881, 859, 1,505, 845 | 644, 675, 638, 994, 536 |

| HotStuff, p99 and longest gap over 15 s | Every third, before | After | In turn, before | After |
|---|---|---|---|---|
| `shy` | 1,048, 952 | 660, 598 | 2,042, 2,087 | 916, 955 |
| `equivocate` | 1,048, 952 | 402, 303 | 2,032, 2,087 | 547, 561 |

## On real processes

The options of the `long/` drills with debug logs, on one 32-core machine. Every run is here, and those in the table kept every
promise. "Before" is the last run in [the second check](../checks/the-second-check.md). Times are in ms.

| Liars | p99 before | p99 | Steady p99 | Gap | Changes | Note |
|---|---|---|---|---|---|---|
| `pbft`, `mute` | 2,101 | 1,427 | 382 | 1,108 | 1 | The old code again |
| | | 1,000 | 432 | 832 | 2 | Before the wait for a new leader's complaint |
| | | 709 | 532 | 511 | 1 | |
| `pbft`, `deaf` | 2,933 | 656 | 453 | 803 | 1 | Before that wait too |
| `pbft`, `hoard` | 1,859 | 755 | 365 | 874 | 1 | |
| `pbft`, `shy` | | 923 | 266 | 787 | 2 | |
| `pbft`, `forge` | 624 | 516 | 530 | 194 | 1 | It had 9 changes |
| `pbft`, `silent` | 1,191 | **1,057** | 385 | 497 | 4 | The slowest transfer took 1,760 |
| `pbft`, `withhold-from-followers` | 1,227 | **1,358** | 388 | 947 | 2 | The slowest took 3,120 |
| `hotstuff`, `shy` | | 756 | 702 | 534 | 13 | |
| `full/hotstuff-silence` | | 1,883 | **631** | 881 | 3 | Its steady p99 was 745 and 967 |

`full/pbft-leader` kept every promise, with a gap of 388 ms. One run of `full/switches` had a gap of 327 ms and no suspicion of a stall. It broke `progress`, because it was given by mistake a
limit on the steady p99, and has no steady stretch.

A client that looks every 150 ms whether its validator has become a suspect was tried on the same seeds, and dropped. `silent` gave a
p99 of 1,141 and a slowest transfer of 1,743. `withhold-from-followers` gave 801 and 1,899, but met one lying leader, not two.

Ten validators, four of release 0.2.0, four new and two liars, kept every promise under switches, a kill and a freeze, with a gap of 444 ms.

## What it still costs

- Under `silent` and `withhold-from-followers` the slowest transfers end 1 to 2 s after the chain has resumed. They are
  probably those sent to liars: the stall stretches the client's patience, and a copy may go to another liar. That was not traced.
- A liar that looks healthy succeeds a deposed leader one time in three, and costs about 300 ms. Two such successors miss the bound.
- A leader that sends empty proposals is still deposed only for dawdling or neglect. An equivocator whose accomplices abstain, or whose
  rivals differ in sequence, splits no slot and costs a timeout.
- An honest leader that pauses for nearly as long as counts as silence may be taken to stall. A remote leader can then stay
  for a minute, which adds up to 60 ms.
- With 16 silent, HotStuff loses no rounds once they are benched. Its rounds are slow: each needs the slowest of 33 votes, and the
  failed take 16 of the 24 seats that remote leaders would have.
