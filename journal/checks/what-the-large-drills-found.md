# What the large drills found

**Result.** Six faults were mended. [The last check](the-eighth-check.md) still saw six of the 24 drills at 49 validators break limits on time. Three of those are among scheming liars,
and one is a slow return. Two failed in the first seconds of load, and that was not traced.

**Problem.** [The sixth check](the-sixth-check.md) saw all ten of its `full/` drills break limits on time, and traced none. Builds had run beside them, and 49
validators had shared one disk. We ran them again on an idle machine of 32 cores, with the folders in memory as in the fifth check. A calm run fills 83% of that
machine, so a backlog drains slowly. A trial build logged the bytes of each kind of message and the signatures checked, once a second. Times are in ms, and each figure is one run.

## Mended

| Fault | How it showed | Change | Gain by itself |
|---|---|---|---|
| Any peer could draw 4 MB/s of pieces from every validator | Under `beg`, the cipher took 7.5% of the machine, against 1% when calm | Only the asker's mender and the author answer, once for each parcel | The cipher took 1.6% in the next run, which drew `beg` too. The drill's p99 did not improve |
| Under `raft`, followers learned of a new leader only from its first entry. That came as pieces, which wait until their author is known to lead | A trace in the simulator: nothing moved for 290 ms, until the leader repeated itself | The winner says that it leads | `full/raft-leader`: the gap fell from 928 to 352, and the slowest transfer from 2,017 to 983. Simulator, 19 validators: 590 to 370 |
| After a switch to `hotstuff`, batches that had gone to the old leader alone were fetched, and their honest origins were named as withholders | Waits of 2 s for some seconds after each such switch | Nobody is named for 2 s after batches were last carried | `full/switches`: the gap fell from 612 to 242, and the p99 from 1,149 to 413. That build also had the change above |
| Sites fell apart while validators caught up, since pings were slow. Batches then went to everybody, which slowed the pings further | 5 circles became 18 in `full/raft-silence` | A validator leaves its site only after 30 s | The steady p99 fell from 3,216 to 494 |
| Time that a switch out of `raft` waited counted against the next leader | [The seventh check](the-seventh-check.md) | Nothing is owed in a crash epoch | No turn of the backstop in the new test, which failed before |
| In a backlog, every submission that was turned away went to the same validator, the quickest. It also queued for a place behind all newer ones | The slowest of `full/panel-mix` had each been told `busy` by the same eight validators in turn, and had queued for 6 to 9 s | After `busy`, a validator is chosen by chance. At most 256 new submissions stay ahead | Unit tests only. The drill failed again, by its backlog alone |

## Three frozen neighbours

They lose 30% of the leader's pieces, which is more than parity covers. No proposal is then whole, so nobody is waiting for a quorum, and the panel's clock does not start
until the pieces have been asked for, 90 ms later. [An earlier trial](../decisions/heavy-loads.md#what-failed-and-wrong-guesses) of suspecting a silent panel had gained only 6 ms, probably since the simulator's
parcels are too small to run short. We took it up again, and now also ask after 40 ms once a later parcel has begun to come. First the two were timed together.

| 49 validators at 8,000/s on one machine, in turn, beside another network | Before | After |
|---|---|---|
| From the freeze to the change of view | 310, 290, 320 | 210, 210, 200 |
| Slowest transfer | 768, 872, 819 | 674, 739, 797 |

[The referee](refereeing-manifests.md#a-silent-panel) found that the rule for a silent panel loses in the simulator when all nine neighbours freeze, and advised taking it out. So it
was timed by itself in the same way. It won four of six pairs by 70 to 220 ms, and lost two by under 20, so it stays. It has no test of its own.

| Slowest transfer | Without it | With it |
|---|---|---|
| Three neighbours frozen | 715, 920, 737 | 584, 698, 750 |
| All nine | 1,532 | 1,311 |
| Those and the leader | 952, 981 | 881, 999 |

Misses now also outlast a leader. Before, a run of short-lived leaders kept dead relays from ever being benched. That was read from a log, and its gain was not timed.

## Not mended

Later work on these is in [liars that chose the leader](../bugs/liars-that-chose-the-leader.md), [huge pages](../decisions/huge-pages.md) and [what a return costs](../measurements/what-a-return-costs.md).

- **Scheming liars.** The steady p99 is about 9 s, against a limit of 1 s. Sixteen liars and one honest complaint change the leader, and on a full machine some honest validator is always
  late. A third of the successors lie, and each costs 200 to 600 ms. One run had 20 changes in 20 s. The machine then clears the backlog at about 10,000 transfers/s. In the simulator, where
  processors are free, the worst of 24 kinds and mixes of lies had a p99 of 686 (`two-faced`). Asking for more than 17 complaints would stop that. But it would delay every real change, and leave a leader
  that reaches only some validators to the backstop, so it was not built.
- **`full/switches-16-down`.** Sixteen validators return together, and eight of them have missed 40 s. The slowest voted after 11.8 s, against a limit of 10. Most of those blocks are from `raft`, whose
  certificates do not stand for the check of the clients' signatures, and each validator has one verifier there. Trusting those certificates too would let a past pilot's keys forge payments for a laggard.
- **`full/panel-mix`** restarts about 250 validators in 20 s. With one seed it failed, passed and failed, with a slowest wait of 10.4 s in the last run.
- **`full/hotstuff-silence`** had a steady p99 of 1,048 and then 784, against 1,000. In the second run, an honest origin was in quarantine for 10 s after a mass freeze, which adds about 400 ms for its clients.

## What failed, and wrong guesses

- **That catching up was bound by round trips**, since it asked for 12 stretches a second. Asking near peers for a whole round trip at a time (13bf00a) gave 665, 860 and 665 ms to vote in the simulator, against 720, 735 and
  735, and nothing in the drill. It was taken out. The same commit stopped laggards from checking batches that a certificate vouches for, which they had still done as each arrived: 1,500 signatures in the first second, not 35,000.
  The drill went from 11.8 to 11.7 s.
- **That signatures were checked several times over.** They took 44% of the machine in one trial build. It had been built with `lto = "off"`, which makes the curve's code three times slower.
