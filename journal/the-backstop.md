# The backstop

## The problem

In two releases running, tests stopped or censored the network with lawful moves. Each hole lay in a heuristic:

| Move | Seen in 0.4.0 | Now |
|---|---|---|
| A panel's leader shows most followers decoys that hold the victim's batches, so their deadline stands still | 0 of 35 payments in 70 s | The leader goes after 3.9 s |
| One old complaint for a far view is a summons to every view before it | No block in 60 s | Under 5 s, or 21.5 s if the first 15 holders lie too |
| Under HotStuff a liar starves the next leader, who is benched, and the turn goes back | 0 of 280 payments in 70 s | 3.8 s |
| Each view that a liar leads leaves 128 empty proposals | The chain ended for good at 8 MiB | They are shed at 4 MiB |

The figures are from the simulator, one seed each, with round trips of 80 ms. The third is at 13 validators and the others at 49.
Mending such holes one by one had failed twice, so the promise now rests on one rule with an argument: `crates/protocol/src/backstop.rs`.

## How the rotation meets the heuristics

The hard part is that liars keep every complaint that an honest validator has ever signed.

| Option | Waits at 49 validators | Why not |
|---|---|---|
| Past a limit, complain only for the next view. Limit every complaint to 49 views ahead. | 33, and up to 33 honest views cut short | Old complaints let liars skip the honest views of a whole lap. With a wait of 1.3 s that passes 60 s. |
| Complain for the view one lap and one step ahead, to outrun old complaints | Over 100 | Liars can interleave several such chains |
| Leave a view only on 33 complaints | No better | It costs every change a message delay, and liars can collect 17 honest complaints one at a time |
| Let the network's clock choose the leader | 17 | It needs clocks that agree far better than one wait, and cannot skip a dead leader |
| Under HotStuff, give every k-th round to a fixed rotation | 17 k rounds | Calm networks would pay for remote and dead leaders in those rounds |
| **Turns: every millionth round, reached only by a vote of its own** | **17** | Chosen |

A heuristic complaint moves within a million rounds, and never restarts the wait or changes the next holder. So the backstop is the textbook's
protocol, and does not care what happens between its turns. The same code serves PBFT and HotStuff. HotStuff's timeouts bind, so a validator gives up
the rounds only on a summons. Nothing that is stored or signed changed its format: a demand is a new kind of vote.

The cost is that round numbers jump by a million, and that a holder which is alive but mute keeps its place for a whole wait.

## Wrong guesses

- **A demand first counted for every earlier turn too,** as a complaint does. Turns outlive the epoch only in memory. If most validators restart and one
  remembers turn 500, its demand would let liars visit each of their turns up to 500. Carrying the turn modulo n was worse: liars could split the honest
  at the wrap, once in every lap. Now a demand counts for one turn, and validators that disagree for a whole wait join the furthest sure demand.
- **One clock for each batch is not enough.** Validators watch only an origin's oldest few batches. A leader that certifies those just before the limit
  would take 100 s over a queue of 250. So time beyond a short grace adds up for the origin, and an origin with late batches makes fewer.
- **A fetch is not one round trip.** A lock may have one honest holder among 16 liars. The new leader and then its followers each took a second to find that
  one, so honest holders lost their turns. Now the leader asks those who claim the lock, all at once during a turn, and the followers ask the leader.
- **The wait first doubled for all turns** after each 17 that failed. An outage that loses only votes then left waits of 10 s for the liars' turns after it.
  Now only every 17th turn grows. With 12, 15 or 48 validators, one turn in f + 1 always fell to the same three, who could all lie. So that
  period now shares no factor with n.
- **Owing need not latch.** A latch would let liars leave one validator blaming every leader for a batch that the others have dropped. On a stable
  network an honest origin's batch is owed without a break anyway, provided that everybody reports the origin's own first choice first.
- **Owed batches need not go first.** Fair turns already bound what can precede them, and that bound also holds under overload.

## Room for progress

Dropping only the proposals that got no vote would not have been enough, since a liar can offer timely ones during an outage. But a proposal with votes may
have a hidden quorum, which a liar could reveal once everybody has dropped it. So PBFT locks only on a proposal that it holds, and a new leader leaves out a claim
whose proposal it cannot get. HotStuff does the same for any quorum more than 64 rounds old. The core then needs to keep only the lock's chain.

## Distances

No rule can keep 16 liars from moving the ranking: ten of them look exactly like a remote region, and the schedule is meant to serve such a region. So the
ranking is only blunted, and progress does not rest on it.

| Change | Effect on `wan5.toml` |
|---|---|
| The map keeps the least round trips that it has seen, unless more than 16 validators have moved | Neither two liars nor 16 move a settled leader, by detours of 40 or 300 ms or by withdrawing their figures |
| No wait counts for more than 1.6 times the 17th remotest | At 1.25, New York wrongly beat Chicago with no liar |
| Two validators are at least as far apart as 17 others show | 16 liars that claimed to be neighbours had made Frankfurt look twice as good as it is |

At first the five remotest did not count towards the longest wait. That stopped two liars, but one honest member can make the 99th percentile, so it kept
honest networks from their best leader. The first row replaced it. Its cost is that liars who seem remote from the start, or since most validators last
started, count as true members.

## A long queue

Only an origin's oldest batches are reported, so a lying leader can serve a few at a time, each inside its grace. A lying origin that keeps its batches from an
honest leader looks just the same, so no stricter clock can tell them apart. In `trickling.rs` such a leader holds each batch for 300 ms, and then 15 accomplices use up their turns.

| The victim's payments, 5 ms apart, at 49 validators | The leader lasted | The longest wait |
|---|---|---|
| 15 | 3.7 s | 28.5 s |
| 130 | 25.0 s | 48.1 s |

That is one seed, and not the worst that liars could do. Lists of reports are [rationed](heavy-loads.md), so if all are full, each five batches can take three rounds of 1.4 s,
their delays and a grace. Then 100 batches outlast a payment, and the origin's four new batches a second keep the queue from draining. The cure would be for an origin to merge
its late batches, so that eight hold them all. It was not built: the first copies may commit too, which counts as junk against the origin, and the time allowed for their size could still pass 60 s.

Reading the ration against the argument found two things. It adds up to 4.2 s before a batch is owed, and breaks nothing later, since peers keep counting the last list.
And a peer at a new link could wait 11 s for an unchanged list, so a new link now counts as a change.

## What remains

- The bound grows with f. Past about 110 validators, liars that hold all their turns in a row outlast a payment. The rotation is public, so they can choose those seats.
- A payment behind a long queue can expire. docs/promises.md says when.
- During an outage, a liar that prepares but never seals adds one proposal to the locked chain with each view. After 4,096 of those, which takes hours, the core fetches no further.
- The wait allows for this validator's own disk, and not for its peers'.
- The deadline's excuses stay, since they keep honest leaders in place. PBFT's timeout for certificates that drip is gone. Its rule that ranks stop
  counting after 49 failed views stays, since it also serves a network in which nothing is owed.
