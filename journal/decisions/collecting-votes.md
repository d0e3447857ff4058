# Neighbours share a collector of votes

**Problem.** 199 validators gave a p99 of 1.3 to 1.5 s against a target of 1 s, and 49 on one machine with no delay gave 144 to
158 ms against 150. Both were short of processor time, and every vote cost a packet to every peer.

**Options.**

1. *Votes to the leader alone, which broadcasts the quorum.* Two more crossings, about 76 ms on the reference network, and at 199 the
   leader would send some 60 MB/s of quorums. Not built.
2. *A collector for each site, and no votes for the rest.* A lying collector then stalls its site, and nobody else sees who votes. Not built.
3. *The same, but the rest get every vote later, in packets that are sent anyway* (b0409e9). A quorum proves itself, so nothing is trusted.

**Measured** on one 32-core machine, whose own speed wandered: one setting gave 121 and then 200 ms. One run of 6 s a cell.

| | Collectors | p50 / p99, ms | Blocks a second | TCP segments/s each |
|---|---|---|---|---|
| 49, no delay, 20,000/s | no | 65 / 109 | 42 | 7,045 |
| | yes | 65 / 113; 63 / 111 | 56; 52 | 5,708; 5,626 |
| The same, from a pace of 22 ms | no | 83 / 146 | 34 | 5,411 |
| | yes | 85 / 136 | 36 | 3,542 |
| 49, `wan5.toml` | no | 216 / 257 | 43 | 4,741 |
| | forced on | 222 / 290 | 48 | 4,034 |
| 100, `wan5.toml`, 5,000/s | no | 323 / 420 | 14 | 4,133 |
| | yes | 333 / 425 | 14 | 4,021 |
| | and half the heartbeats | 284 / 347 | 23 | 3,529 |
| 199, `wan5.toml`, 1,000/s | no | no receipt | | |
| | yes | 668 / 932 | 5 | 4,767 |
| | and a quarter of the heartbeats | no receipt, twice | | |
| | and repeated complaints checked once | 489 / 911 | 7 | 3,475 |

**Choice.** All three changes. Collectors are used only where the detour is under an eighth of the pace, which leaves the reference
network of 49 as it was.

**Wrong guesses.**

- That a third fewer packets would shorten the wait on one machine. The pace speeds up until about 26 of the 32 cores are busy,
  whatever a round costs, and the wait stayed the same. Collectors alone showed no gain in any row but one run at 199.
- That votes were most of a large network's packets. At the slowest pace, heartbeats and their acknowledgements were 20 of each
  pair's 24 segments a second.
- That the collapse at 199 came from links still being made. It came again on links that had been up for 20 s. Four fifths of the time was
  outside the kernel, during changes of leader, in which everybody repeats a summons of 67 complaints. A cache of checked votes ended it.
  That is one run, and the collapse itself was not profiled.
- That the scheduler was to blame on one machine. A session for each validator gave 141 ms, short slices for the consensus
  thread 157, and an allocator that keeps its pages 190, between runs of 121 and 200 with none of them.

**Cost.** A leader's silence takes 300 ms longer to notice at 199. A collector can delay its neighbours by less than their own votes
would take, and keep its place.

## 199 validators on separate machines

On 49 machines of four cores at 20,000 transfers/s, ea00012 gave a p99 of 1,352 ms, no better than before. The machines had 2.85 to 3.25
cores busy, lost more to their hosts, and each sent 58,000 segments a second. So beyond 72 validators the pace now slows with the square of the
size (6d335cd). Three runs of 10 s then gave 705, 1,042 and 739 ms, with medians of 517, 553 and 530. In the second, one or two machines in
San Francisco were saturated.

On one machine, e4927eb under PBFT again gave no receipt in a run that began as soon as the network was ready. In a second trial, links were
still timing out and being made again 12 s later. Its first run had a p99 of 9.2 s, and the next 676 ms. So the cache did not end that collapse for good.
