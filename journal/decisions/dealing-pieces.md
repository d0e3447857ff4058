# Dealing pieces

## The problem

Release 0.4.0 sent every proposal through three TCP relays in each region, and answered lateness by sending more. On 49
machines with 1,500-byte packets and 1% loss between regions, its p50 / p99 was 211 / 825 ms, against 148 / 188 without loss.

## What was built

The leader carries every batch, cuts each proposal into signed Reed-Solomon pieces, and deals them through its neighbours.
Votes and heartbeats are datagrams. [lanes-of-datagrams.md](lanes-of-datagrams.md) has the transport's half.

| Question | Options | Choice, and why |
|---|---|---|
| Who decides the routes? | Each receiver announces a circle, as in 0.4.0; routes in each piece; a plan from the leader | The plan. With announced circles, each difference of opinion costs another copy of the parcel. Routes in a piece must be signed, or a liar can make a relay send to everybody, and they would take a seventh of each packet at 199 validators. A plan is sent once, and also names the votes' relays. |
| One piece for each relay, or for each packet? | | Each packet. By arithmetic, pieces of three packets at 5% loss leave 4% of parcels short. Pieces of one packet leave 0.002%. |
| A hash of the whole parcel? | | None. An author that codes inconsistently gives different proposals to different validators, which it can do anyway. |
| Where are an origin's batches coded? | In the engine; in the transport | The transport. Its reliable lanes then also serve notes, small networks and `hotstuff`, which would otherwise have lost the mirror and gained nothing. |
| Whose are carried batches? | The leader's share, as in 0.4.0; the proposal's | The proposal's. So a liar's junk is no longer charged to the leader that carried it. |

The roofline for a dealer at 20,000 transfers/s is the transfers' own 2.8 MB/s, times 1.3 for parity, 1.19 for signatures and
paths, and 12/9 for its recipients: 5.8 MB/s. With votes and its own batches the busiest validator measured 7.3.

## Tuning runs

All are on one set of 49 four-core machines, taken as they came, with 1,500-byte packets. Each figure is one run of 4 to
12 s, as p50 / p99 in ms. Five or six machines were about half as fast as the rest, the first leader among them, and their hosts took
more from them as the hour went on: the same build gave 145 / 181 at first and 156 / 197 half an hour later. **Differences under
10 ms here are noise.** Runs marked * ended before the answers had all been checked.

| At 20,000/s | No loss | 1% loss | Cores, median machine |
|---|---|---|---|
| Release 0.4.0 | 148 / 188 | 211 / 825, and a change of leader | 1.43; 1.69 with loss |
| Pieces, as first built | 145 / 181 | 151 / 194 | 1.56; 1.55 with loss |
| The rival: origins send to everybody over the new lanes | | 164 / 592 | 2.11 with loss |
| Pieces, with a proposal every 6.5 ms | 151 / 198 | | 1.74 |
| Near origins' batches every 10 ms; every 4 ms | 152 / 193*; 149 / 193* | | 1.51; 1.50 |
| Any validator may relay; only prompt ones; a stricter test of that | 148 / 189*; 154 / 199*; 147 / 187* | | |

The rival is the commit "Trial: origins send every batch to everybody". Its tail came from the busiest member, which must send
48 copies of 22% of the load. It remains the route where validators have no neighbours.

A quicker pace gained nothing. Letting only prompt validators relay showed no gain by itself either. It stays because it
replaces a second test of standing, and takes relays that have stopped voting out of the plan.

| At 100,000/s, spread within each region | p50 / p99 | Changes of view |
|---|---|---|
| Release 0.4.0 | Did not finish in time | One a second |
| Pieces, as first built | Under a third of the load was committed | 1.6 a second |
| With a limit on the rate of dealing | 3,654 / 8,978; 627 / 3,318 | 10; 2 |
| And asking only for pieces that are lost | 838 / 3,604* | None |
| And thinner parity, with the workers at nice 15 | 362 / 2,654* | None |
| Thinner parity, with the workers under `SCHED_IDLE` | 270 / 497*; 257 / 425* | None |
| Thinner parity, with a long time slice for the workers | Did not finish in time | 9 |
| Thinner parity and time for the backlog, with 3, 2 or 1 verifiers | None finished in time | 0.3 to 1.3 a second |
| And only prompt relays (two runs) | Did not finish in time | 3 each, all for a stalled panel |
| The rival | 248 / 684*; 335 / 928* | None |
| Pieces, and origins spread under a heavy load, every 7 ms | 470 / 2,785 | 2 |
| **The same, every 15 ms** | **248 / 522** | None |

## What failed, and wrong guesses

- **Proposals of 2 MB.** After a backlog, the leader made five proposals a second. Each passed the wires, the checks and the ledger whole, and the
  window let out more than the links' queues held. The leader now limits its rate in bytes.
- **Asking for pieces after 14 ms.** A leader that was short of processor time looked like a lossy one. All 48 validators then asked it for whole parcels,
  and it tried to send 140,000 packets a second. This was the old fault in a new place: a reaction to lateness that adds work. A validator now asks when a later
  parcel is whole, or after 90 ms, and the leader's answers have a small budget.
- **One route at every rate.** That was the design, and it is wrong on these machines. At 100,000/s the median machine is 65% busy and the slowest are full. The
  leader's pieces then queue for about 100 ms in its own machine, and two slow dealers use up the parity. When origins send to everybody, a slow machine delays only itself.
  So both routes stay, and each origin chooses by the load (`mempool/load.rs`).
- **`SCHED_IDLE` for the workers** helped most, since it lets the tunnels' threads in at once. It was not adopted: beside any other busy process, signature
  checks would starve, and a thread cannot leave that policy without privileges.

## What stands in the way at 100,000/s

A median machine uses 2.8 of its 4 cores: 0.66 for signature checks, 0.53 for the consensus thread, 0.22 for execution, 0.3 for the other threads, and 1.1
in the kernel and the tunnels. A machine of half that speed cannot keep up, and each validator's clients are over 1% of the load.
No function takes more than 2% of a machine, so there is no one thing left to cut.

## Slow disks and frozen leaders

Heartbeats now say how long a sync takes, and the round trip to a quorum includes the time that more than *f* validators report. Every timeout is made from that round
trip, so one change covers all four protocols. A disk counts as hung only if no write ends for a second longer than that.

A leader that has been silent for a heartbeat and 40 ms, while a batch waits for it, is taken for frozen. On the machines, with 1% loss, the
view changed about 150 ms after the freeze. The slowest transfers were the frozen member's own, whose client waits twice its usual time before it asks another validator.
