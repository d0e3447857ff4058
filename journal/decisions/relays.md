# Relays, and bodies behind the proposal

> Superseded in part by [Dealing pieces](dealing-pieces.md).

**Problem.** In release 0.3.0 everybody sent every batch and vote to everybody. A validator sent 13,000 frames a second, and a
quicker pace only made receipts later. The panel removes an ocean crossing, but not the packets.

**How it was measured.** 49 validators on as many four-core virtual machines with the round trips of `wan5.toml`, 20,000 transfers/s,
runs of 8 to 20 s, every answer checked. Figures are p50 / p99 in ms. A row is one run unless it lists several, and the machines were
noisy: the same build gave 140 / 187 and 147 / 215 within half an hour. So a difference under about 5 / 20 shows nothing.
[runs-of-0-4.md](../measurements/runs-of-0-4.md) has every run.

## What was built

Each validator announces a circle of neighbours, and a hash picks a first and a second relay out of it. There is no agreed map of
sites: validators whose circles differ only cost more packets, and one without neighbours gets everything directly.

| Change | Without | With | Kept |
|---|---|---|---|
| Relays for votes and proposals, and small batches carried by the leader, under `pbft` (a001497) | 0.3.0: 189 / 285, 12,700 frames/s | 183 / 267, 2,850 frames/s | Yes |
| The panel, on top (0a5a6c6) | 183 / 216 | 131 / 177, 140 / 179, 131 / 247 | Yes |
| Heartbeats that wait to share a packet | 146 / 200, 14,500 segments/s | 141 / 183 and 140 / 187, 12,500 | Yes |
| A proposal's signatures checked on several cores | 142 / 194, check 2.1 ms | 141 / 183, check 1.3 ms, 0.03 core more | Yes |
| Batches every 4 ms in place of 10 | 141 / 183 | 139 / 194; the leader's segments rise by a third | For members far from the leader |
| A proposal every 6 ms in place of 10 | 142 / 190, 0.78 core | 150 / 206 and 144 / 216, 0.89 core | No: 10 ms |
| The leader checks every 0.5 ms in place of 1.2 | 140 / 179 | 138 / 183 | Yes, but no gain is shown |
| The pace slows by twice the queueing in place of eight times, at 100,000/s | 230 / 396 | 222 / 375 | [No](pacing.md#the-weight-of-queueing-in-version-04) |
| Batches cut in step with the leader's proposals (9c6c7e0) | Submission to proposal 64 to 66 ms | 71, 71 and 67 ms with margins of 2, 3 and 4.5 ms | No |
| The allocator keeps freed memory | 0.85 core | 0.86 and 0.84 core | No |
| A leader that lags is replaced (fbddbd2) | 152 / 205 and 158 / 294 under a starved leader | 152 / 309, 162 / 332 and 155 / 365, with one or two changes of leader each | No. A lagging validator is only a later choice |

Not measured by themselves: leaving slow neighbours and the leader out of circles; the second relay's wait; and sending a new
leader's messages directly. The second copy of a parcel was never switched off.

## What failed: a new relay for every parcel

With 60,000-byte packets, parcels that rotated over all ten neighbours worked well, and spread the load evenly. With 1,500-byte
packets the network changed leader again and again.

| With 1,500-byte packets | p50 / p99 | Segments/s, median machine |
|---|---|---|
| Release 0.3.0 | 201 / 284 | 21,100 |
| A relay drawn for each parcel | 238 / 1,683; 233 / 809 | 15,000 to 21,000 |
| All ten in strict turn | 402 / 2,523 | 32,000 |
| Bodies sent apart, to everybody, every 7 ms; every 14 ms | 181 / 226; 163 / 220 | 27,500; 21,400 |
| One fixed relay | 156 / 199 | 10,700 |
| **Three in turn** (b1f7a25) | **154 / 195; 150 / 196** | 12,400 |

TCP opens its window only on a connection in steady use. A parcel is 18 packets and a fresh window 10, so each took an extra round
trip, and the next overtook it. The ten validators behind it then asked the leader for it, which put ten more copies on the same
connections. That explanation is inferred from the table and from one look at the leader's windows. Three things changed together:
three relays serve each author, a gap is asked for only after a round trip, and a new leader carries nothing for 0.7 s. One fixed relay is
as quick, but a pair of liars could then withhold parcels without leaving a gap, and one machine would do all the work.

The cost is balance. The leader and three relays in each site send far more than the median machine, so the busiest machine's packets
are three to four times the median's, against 2.3 in release 0.3.0.

## Options that were not built

- **Seals only to those who wait.** At this load nearly every validator has a batch in every proposal, so all of them wait.
- **Bodies apart through relays.** Without a wait to gather them, a relay forwards as many packets as a broadcast costs. With one, the
  slowest of 49 paths delays each proposal. Large batches go this way, since they fill packets by themselves.
- **Lazy frames with a tick.** Nothing was left that could wait, except heartbeats. So every frame leaves at the flush that made it.
- **QUIC or UDP for votes.** It would halve the votes' packets, which are now half acknowledgements. It was not tried.
- **Relays under `hotstuff`.** Its rounds are too slow for packets to matter, and a file's parts must reach each next leader in order.
  So a busy member's uplink still carries 48 copies there.

## Wrong guesses

- That a proposal every 3 to 5 ms would be cheap once packets grew with n. A proposal still costs each validator about 3 ms of its
  consensus thread on these machines, and one frame becomes about six segments in their tunnels.
- That cutting batches in step would save 4 ms. The margin that it needs against jitter is as long as the wait that it saves.
- That rotating relays was free. See above; only a test with ordinary packets showed it.
- That replacing a starved leader would help. A change of leader costs a gap of 170 to 290 ms, which is near 1% of a minute's transfers. It
  also failed the simulator's test of a leader that keeps pausing, so it was taken out.

## What stands in the way

The panel needs 19 of the 20 validators in New York and Chicago, so the second slowest of those machines sets everyone's wait. When
their hosts took half a core or more from three or four of them, a minute's p99 was 204 to 365 ms. A panel cannot have more near spares on
this map. [performance.md](../measurements/figures-of-0-5-to-0-8.md#where-the-time-goes) accounts for the rest.
