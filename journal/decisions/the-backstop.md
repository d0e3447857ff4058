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
Mending such holes one by one had failed twice, so the promise now rests on one rule with an argument: `crates/consensus/protocol/src/backstop.rs`.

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

Only an origin's oldest batches are reported one by one, so a lying leader could serve a few at a time, each inside its grace. Lists of reports are
[rationed](heavy-loads.md), so by the argument each five batches could take 6 s, and 100 could outlast a payment. In `trickling.rs` such a leader holds each
batch for 300 ms, and then its accomplices use up their turns. Each figure is one seed, and not the worst that liars could do.

| The victim's queue | Before: the leader lasted; the longest wait | With manifests |
|---|---|---|
| 130 payments, 5 ms apart, at 49 validators | 25.0 s; 48.1 s | 11.1 s; 32.7 s |
| All the batches that its pace allows, at 49 | 28.0 s; 52.6 s | 13.0 s; 34.4 s |
| The same, and the leader serves each manifest at the last moment | | 12.9 s; 32.7 s |
| All that its pace allows, at 7 | 30.3 s; 34.9 s | 9.3 s; 10.9 s |

These options were weighed on paper:

| Option | Why not |
|---|---|
| Count a batch's time from when its origin first claimed it | A lying origin that keeps its queue from an honest leader looks just the same, and could depose every leader. The leader must be able to fetch all that it owes. |
| The origin merges its late batches | It needs no new report. But both copies may commit, peers have no room for both, and a full share needs seven batches where a list has room for five. |
| Report a digest of the whole queue, held or committed | Validators disagree on which batches are committed, since they remember only 16,000. A liar could have each hold a different last batch, which the leader never asks for. |
| **Report two bits for each batch of a list that the origin sends** | Chosen. A list is only a shorter way to write reports, so their argument holds for each batch unchanged. |

An origin lists its queue only once the leader has served a batch that waited 3 s, and has left others as old for a second more. Listing by age alone would
have had every origin show its whole queue in every outage. The costs are a second debt in the bound, four bytes in each heartbeat, and 3.9 MB of the buffer cap, which takes 3% from each origin's share.
The argued bound of 57 s leaves little of a payment's 60.

Two guesses were wrong. The first test of a long queue passed on the old code: after a quiet spell batches are 13 ms apart, so its queue held only 50.
And the test that an outage causes no manifest first cut its validators off by losing frames silently. Four origins then had 21 old batches each, over two seconds after
it, and rightly listed them. Those had probably been lost on the way to the new leader. The test now takes the links down, as a true cut does.

Reading the ration against the argument found two things. It adds up to 4.2 s before a batch is owed, and breaks nothing later, since peers keep counting the last list.
And a peer at a new link could wait 11 s for an unchanged list, so a new link now counts as a change.

## A summons among 1,000

A summons has 67 KB there, and each validator sent it to all whom it had not heard from. That flood [had stopped `pbft`](../measurements/runs-with-199-and-1000.md).
Going round a ring, as `pbft` now does, would take a lone holder of a summons 112 resends. Asking one peer at a time would let each liar waste a round trip.
Asking everybody who is ahead would bring one laggard 67 MB.

So beyond 96 validators, each that enters a turn repeats only its own demand for it. Any f + 1 of those are a summons. A validator that is still behind after a
round trip asks the f + 1 that claim to be furthest. Liars can thus have validators enter two round trips further apart, and can still make each send them a summons
for each resend. Smaller networks are unchanged. This was tested on 97 modules with no delays, and not on machines.

## What remains

- The bound grows with f. Past about 110 validators, liars that hold all their turns in a row outlast a payment. The rotation is public, so they can choose those seats.
- Beyond 128 validators there are no manifests, so a long queue adds to the bound there.
- During an outage, a liar that prepares but never seals adds one proposal to the locked chain with each view. After 4,096 of those, which takes hours, the core fetches no further. [Mended since](../bugs/an-outage-lengthened-the-locked-chain.md).
- The wait allows for this validator's own disk, and not for its peers'.
- The deadline's excuses stay, since they keep honest leaders in place. PBFT's timeout for certificates that drip is gone. Its rule that ranks stop
  counting after 49 failed views stays, since it also serves a network in which nothing is owed.

## On the final code

On ec7656e, all 50 planted bugs were caught. The liar with no script found nothing in seeds 99000000 to 99016499, where the longest wait on a healed network was 7.08 s.
With the 3,500 of [the last check](../checks/the-eighth-check.md), that makes 20,000.
