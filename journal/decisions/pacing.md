# The pace follows queueing

**Problem.** A proposal costs each of 49 validators about 3 ms of processor time whatever it holds, and a batch costs a
packet to each peer. Shorter intervals cut the wait for the next batch and the next proposal, but only while there are
cores to spare. One setting has to serve a machine for each validator, and all 49 on one.

**Options.**

1. *Fixed* (a45639c): a proposal every 12 ms and a batch every 10 ms at 49 validators.
2. *Following the load* (162f5fa, b9f64ab): 7.4 ms, plus a multiple of the queueing that heartbeats show, up to 29 ms.
   Queueing is a peer's smoothed round trip less its least, and the median over peers keeps liars from moving it.

p99 in ms at 20,000 transfers/s with the reference round trips. Runs are 5 to 15 s long, with different seeds.

| | 49 separate machines | All on one 32-core machine |
|---|---|---|
| Fixed, 12 ms | 221 | 249 |
| Fixed, 20 ms, with small batches riding on votes | not run | 227 |
| Following, queueing times 2 | 224 | 271, 279, 293, 296, 299, 309 |
| The same, but batches at most 12 ms apart | not run | 322, 348 (the second overlapped other work) |
| Following, queueing times 5 (60 s on separate machines) | 232, 233, 223 | 260, 264 |

**Choice.** Following, with the last correction below. The evidence for it is weak. The fixed runs on one machine were made half an
hour before the others, on older code and one seed, and that machine's speed drifted; the two designs were never timed
alternately there. A fixed 20 ms might be better on one machine, and would add about 10 ms on separate ones, where there
is no such margin. Timing the two alternately on a quiet machine is the next thing to do.

**Wrong guesses.**

- That shorter intervals would gain 5 ms on separate machines. The median moved by 1 ms. A validator there spends most of
  a core on packets, so what is saved in waiting is lost in queueing. Moving the writes off the consensus thread is untried.
- That small batches were harmless. Under HotStuff, with 12 rounds a second, the shorter interval made more batches a
  round than the 512 that a proposal could name. Busy members starved, and the p99 went past 2 s. Batches now slow down
  with the rounds, and a proposal may name 1,024.
- That the p99 of 420 ms with 16 silent came from the protocol. It came from clients, which failed over to a random
  validator, often an ocean away. Choosing the quickest brought it to 297 ms.
- That every validator should slow its batches by its own queueing. On separate machines, b9f64ab gave 232, 233 and 223 ms
  over 60 s. The stage metrics showed one slow machine of a busy member with an `intake` of 13 ms, where its neighbours
  had 2. Since d50f3ad a validator slows its batches only as far as the leader has slowed its proposals, and queueing
  counts from 3 ms, eightfold. The next three whole runs gave 221, 220 and 262 ms, so that was not the only cause.

## Timed again on a quiet machine

All 49 on one machine with scheduling priority, seed 5, one 12 s run a cell, back to back, with [waiting votes](sharing-packets.md).

| Pace | p50 / p99, ms | Proposals a second |
|---|---|---|
| Following, from 8 ms (e709ce0) | 205 / 243 | 74 |
| Fixed, 12 ms | 204 / 233 | 80 |
| Fixed, 16 ms | 198 / 222 | 63 |
| Fixed, 20 ms | 198 / 225 | 51 |
| **Following, from 14 ms** (d3cd072) | 198 / 221 | 71 |
| The same, reacting from 1.5 ms of queueing | 201 / 226 | 67 |
| Following from 10 ms, reacting from 0.7 ms | 201 / 227 | 61 |

So the fixed pace was better than the first choice. A pace that follows queueing settles where there is some, and every hop
pays for it. It now starts slow enough to need none, and follows only as a defence. Beside builds, a fixed 8 ms gave 1,102 ms
where following gave 412.

With 49 validators on 11 four-core machines, following from 8 ms gave 692 to 866 ms and a fixed 29 ms gave 413. There a few
machines were saturated, which the median over peers does not see. That is still so.

**What misled.** Without priority, the same builds gave 239 to 246 ms on an otherwise idle machine, with cores left unused. With it
they gave 220 to 225. Linux's automatic scheduling groups are the only difference known.

## The weight of queueing in version 0.4

With relays, a proposal is cheaper, so 1dc9362 cut the weight of queueing from 8 to 2. The evidence was one run each at 100,000/s and with
bursts. Nobody timed a saturated machine first, although the table above already showed what a weight of 2 does there.

| p99, ms | Weight 2 (0a5a6c6) | Weight 8 (983419e) |
|---|---|---|
| Separate machines, 40 s, in turn with the same seeds | 186, 196 | 185, 200 |
| The same for 60 s, not in turn | 177, 179, 247 | 219, 302 |
| Separate machines at 100,000/s, `--spread` | 823 | 627 |
| [49 on one machine](../measurements/timing-on-one-machine.md) at 6,000/s, in turn | 503, 517, 461 | 300, 273, 272 |
| The drill `full/panel-crashes` on one busy machine | 12,007; it broke the promise of progress | 4,325; four validators took up to 11.4 s to vote, against 10 |

**Choice.** 8. Where processor time is to spare, both propose 100 times a second, and the runs in turn agree. Where it is not, 2 collapses.

**Still open.** The 60 s runs with 8 had four changes of leader, and those with 2 had none. More machines of the panel were disturbed in the
former. A leader that slows down eightfold after a pause may also look late to the others. The runs in turn, which had no change, cannot tell these apart.
