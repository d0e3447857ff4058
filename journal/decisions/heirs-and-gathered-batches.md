# Heirs, doomed panels and gathered batches

**Result.** A slow leader now passes the lead on without a change of view, and busy members do not notice. A panel that would stall is not tried again.
Among 199 validators, a leader takes little more packets than a follower. **The p99 of 500 ms among scheming liars is still missed.**

All figures are simulated, for one seed, and none has been timed on separate machines. Those of the night use [the same rig](../measurements/failures-at-the-nights-load.md) as before, at 16 µs
for a datagram. They are the slowest transfer in ms, which is 193 without a fault.

## Passing the lead on

A planned change of view stopped all commits for over 200 ms, and then ran wide until a handover had its quorum. But PBFT's safety never asks who proposed anything.
So a proposal's memo can name who proposes its child. The view, the locks and the panel all stay, and votes that are under way keep the old leader's relays.

| | Before | After |
|---|---|---|
| The leader loses 31% of its time: when it goes | After 1.7 s | After 0.9 s |
| The busy members' slowest transfer in the change | 441 | 197 |
| Anybody's | 441 | 265 |
| Ten fixed machines lose 19 to 50%: the slowest in the first 1.2 s; and afterwards | 340; 226 | 317; 238 |

A machine now calls itself slow at 1 ms of lateness and not at 3, since that no longer costs a view. This explains the first row, and gains little in the last.
What remains there is the time before a machine is found out, and the panel's slow members, who delay a tenth of its quorums by 30 ms. The earlier run with changing machines was not repeated.
A small batch that is on its way to the old leader still waits one trip more.

Liars must gain nothing by passing the lead among themselves. So an heir inherits the deadline, a failed view also benches its first leader, a hasty heir draws complaints,
and an honest holder keeps a turn of the backstop. A liar can still name an honest heir too late and so get it distrusted for a minute. No simulated liar names heirs; only scripted tests do.

A view that opens narrow was considered. The claims would have to name its panel, which changes the rules of safety, and the round of claims would remain.

## Scheming liars

Under an honest leader the slowest transfers were in stalls of the panel, at 639 and 843. In the second, the near liars had missed every wide quorum for over a second, and the leader seated them all the same,
because attendance was taken only in narrow quorums. Now wide ones count too. In a run of 4 s, with attendance at the leader alone, the second stall was gone, and the slowest transfer after the first was 398.

- Followers first let attendance choose the successor too. Under a lying leader they then chose a worse place, and a liar there: the slowest transfer took 2,873 and not 1,661.
- With attendance at the leader alone, followers deposed it for staying wide. So they now take attendance, but it only excuses a wide leader and guides their own panels.

With a lying first leader, the slowest transfer is now 1,660, as before. From 5 to 7 s it is 691 and not 1,050, and none is refused where 49,000 were. The lead then moves by an heir, and not by two changes of view.

While 16 liars cast no vote, Frankfurt waits 320 to 350 ms, since both quorums need the furthest honest validator. That leaves 150 ms to notice any new lie and act on it.
A first stall takes about 290 ms to notice. Sixteen dead relays cost 975 ms once, and nothing after 2 s. They were not run again at 20 µs. `scheme` brings a new lie every 4 s, so these costs set its p99.
Liars of the kind `censor-all` also keep a panel just short of a stall, at 480 to 530 ms. That was not traced.

## Gathering

Origins deal only batches of 16 KiB or more, so dealing had changed nothing for [a leader of 1,000](../measurements/runs-with-199-and-1000.md). Beyond 64 validators, small batches now go through a relay in each circle.
An origin's signature would cost the leader a check for each. So the relay passes them on as its own, and takes too few bytes to be rationed for their junk.

| 199 machines of one core; 5,000 transfers a second by Zipf's law; 50 µs for a packet; 3 s | Directly | Gathered |
|---|---|---|
| Packets a second at the leader | 2,670 | 1,850 |
| At the median validator | 1,570 | 1,600 |
| The leader's cores, where the median is 0.34 | 0.43 | 0.37 |
| p50 / the worst second's p99 | 205 / 307 | 210 / 289 |

That leader was not overloaded either way, so this does not show that one core can lead 1,000. By arithmetic, gathering adds about 40 ms there. A new leader is still sent all waiting batches directly.
