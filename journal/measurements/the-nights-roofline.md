# The night's roofline, and the way towards it

**Result.** A validator now receives about 227 bytes for each of the night's submissions, where it received about 270, and the floor is 145. It uses 1.9 cores,
and the floor is about 1.1. On 49 separate machines **with packets of 9,000 bytes**, one night had a p99 of 225 ms and another of 304, and 250,000 plain transfers
a second had 333. Those were other machines than [the first runs](the-night-on-separate-machines.md) had, with larger packets, so they do not show what this work gained.
They came before the changes to memory, reads and bursts below.

## The problem

The first runs had a p99 of about 320 ms, of which the round trips explain 140. A bare stream of the night's datagrams added 100 ms at the p99 on those machines, and
the consensus thread needed half of a good core. So bytes, datagrams and that thread's time all counted.

## The roofline

### The line

A third of the night's submissions pay, a third place a hold, and a third accept one. These bytes of each are random:

| Signature | Digest | Tag | Hold's id, in a third | Own id | Accounts | Amount | Which key; second lines | In all |
|---|---|---|---|---|---|---|---|---|
| 64 | 32 | 16 | 11 | 10 | 7 | 2 | 3 | **145** |

| What a validator receives | Bytes for each submission |
|---|---|
| Encoded | 213 |
| Compressed with zstd alone | 182 |
| Without known keys, and through stencils | 150 |
| In pieces, with 205 bytes of label, signature and path in each 1,400 | 176 |
| With 23% of parity | 216 |
| With votes, heartbeats, probes and the datagrams' envelopes, as measured among 49 | **227** |

The first three rows are from synthetic batches of 400, and the next two are computed. So the night takes 23 MB/s each way, or 1.6 times the floor.
What is left buys two things: a relay can check a piece before it passes it on, and nobody waits for a slow relay.

### The processor

These are cores at 103,000 submissions a second, on the median of 49 Xeons with AVX-512 IFMA. The floors are sums of each operation's own cost.

| | Floor | Measured |
|---|---|---|
| Checking signatures, at 4.4 µs | 0.45 | 0.54 |
| Executing, at 2.7 µs | 0.28 | 0.36 |
| Consensus and links: system calls 0.08, quorums 0.05, hashing 0.02, decoding and the cipher 0.03 | 0.18 | 0.47 |
| The log | 0.06 | 0.15 |
| Clients, reads and the index | About 0.1 | 0.34 |
| In all | **1.1** | **1.86** |

About 0.28 of the difference was the kernel clearing new pages, in all those threads.

### The disk

The log compresses with zstd alone, so by arithmetic it takes about 19 MB/s against a floor of 14.5, in two syncs for each of 63 proposals a second. A sync took 2.0 ms
on average. An idle disk needs about 0.8 for a proposal's 300 KB. The disk is no limit, and the log was left as it is.

## What each change gained by itself

The simulator's runs are `load --cores 8 --tagged --busy 3,4` at 100,000 a second, for one seed and two virtual seconds. It has only 12 payers, so it hardly
shows what packing saves. The other figures are from a machine that was shared with much other work, and are one run unless they say otherwise.

| Change | Gain |
|---|---|
| Stencils, and the leader's parcels without known keys | From 182 to 150 bytes in the leader's parcels. An origin's had no keys already, and were not measured alone. |
| The consensus thread lets datagrams gather for 0.35 ms | A bare relay of 17,000 datagrams a second took 0.16 to 0.17 cores in 12,000 to 14,800 turns. It now takes 0.09 to 0.12 in about 3,000. Those are three runs each. By arithmetic, a payment waits about 2 ms longer. |
| AES-GCM in place of ChaCha20-Poly1305 | The cipher fell from 7% of that thread to about 2%, in profiles from different machines |
| A piece is hashed as eight strips at once | By count, 5 compressions in a row and not 20. Hashing fell from 10% to about 6% in those profiles. |
| Proposals are 16 ms apart and not 24, while batches keep their interval | Simulated p50 / p99 from 169 / 197 to 166 / 191. Without IFMA a quorum's check costs several times as much, and the slower pace may be better. |
| An origin's dealers send to the leader directly | From 167 / 194 to 166 / 191, which is within the simulator's noise. The simulator's machines were all equally quick, and the point is to pass one slow machine fewer. |
| Busy origins do not relay | By arithmetic, about 9,000 datagrams a second fewer from each. It was not timed alone. |
| Free memory is kept for a minute, and not 4 s | From 1,125 page faults in 10 s to 150, at 40,000 submissions a second |
| The pager, with the change above | In 105 s, the executor's samples in clearing and compacting pages fell from 95 to none, and the intake's from 578 to 143. The pager had 1,442, so the sum rose by half. Resident memory levelled off at 2,020 MB against 1,850. |
| A shared read gathers calls for up to 8 ms | At 40,000 reads a second, from 28,000 packets a second to 14,700, and the validator's thread for readers from 0.47 cores to 0.25. The reads' p50 / p99 went from 7 / 160 ms to 22 / 143. With the validator on one core, the gains were only a tenth and a sixth. |
| A leader may deal 30 MB/s beyond what commits, and not 18 | See the bursts below |
| Unreliable frames are split only if they do not fit | Over IPv6, the fullest pieces take one datagram and not two |

A profile of one validator was searched for runs of samples in one function. Every such stall was a page fault. On the test machines, clearing a new page took about
3 ns a byte, which is 6 ms for a huge page.

## Other loads

All are simulated. The simulator charges 20 µs at each end for a full datagram, all on the consensus thread. The first runs' thread took 13 for each with all its other work, so
some runs charge 10, which are marked *cheap*.

| Load | Before: p50 / p99 | After |
|---|---|---|
| 100,000 a second, evenly from 49 origins | 161 / 203 | 150 / 190 |
| The same from ten | 156 / 201 | 147 / 187 |
| 250,000 plain transfers | 226,000 committed | 228,000 committed, at 399 / 498 |
| The same, cheap | 201 / 285, at 12 µs | 178 / 212 |

So an even load never made the leader's line the limit. The leader receives each byte once and deals it once, as any relay does.

| Two tenfold bursts on 20,000 a second, by Zipf's law | The p99 after each, cheap | The same at 34 µs, on lines of 300 Mbit/s |
|---|---|---|
| Dealing at 18 MB/s | 286; 250 | 427; 392 |
| With six to eight times the windows' spare room | 270; 263 | 397; 403 |
| Dealing at 30 MB/s, as kept; on the slow machines at 40 | 210; 180 | 371; 426 |

So the limit on dealing set the wait on good machines, and slow ones set their own. An earlier trial of a higher limit on real machines [gained nothing](../decisions/heavy-loads.md).
**The target of 350 for bursts is not shown on real machines.**

## `bench`

Its profile is flat, and a short run already signs ahead and checks afterwards. But all its lanes shared one lock. A writer took it to enter each answer into six histograms,
and a reader held it while it began up to 64 reads. Now one thread records all results, and the lanes share no lock. This was not timed alone.

It now always says how late it sent, and merged results give the latest machine's figure. In the later nights that did not collapse, that was 5 to 18 ms at the p99 for writes, and 10 to 91 for reads,
with cores stolen from the clients too. At 250,000 plain transfers it was 53 ms, so there it is a part of the wait.

## Wrong guesses, and what was not built

- **That clients' lines made the 40,000 to 70,000 TCP segments a second.** Validators with hardly any client had nearly as many, so most are probably the tunnels' own.
  The answers of one block already shared their nodes. What a busy client did send was thousands of small requests for reads.
- **That a growing table stalled every executor at the same height.** No profile showed that.
- **A thread of its own for the links and pieces was not built.** A peer's pieces and votes come through one socket, so that thread would read both, and a vote would cross two more threads.
  By estimate it would keep two thirds of the work. A flooding peer is also charged for the time that its frames take in the engine, which that thread could not see.
  Making the work smaller seemed the better use of the time. The consensus thread is still furthest from its floor, so this remains the next step.
- **A signed list of the pieces' hashes, in place of a signature and a path in each,** would save about 9% of the datagrams by arithmetic. No piece could be passed on before that list had come.
- **Less parity for origins' batches** would save up to a tenth. Only real machines with stolen cores can say what it costs.
- **Rarer probes under load** would save 4% of the datagrams, and add up to 40 ms to proved reads, which have no time to spare.
