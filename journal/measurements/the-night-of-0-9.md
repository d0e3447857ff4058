# The night of release 0.9.0

## The question

[The last runs](the-night-with-slack.md) held on three calm nights of four, and collapsed on the fourth and among liars. We inferred four causes: the backlog of the first second, flat dealing for late pieces, the leader's carrying, and few relays.
So we ask which of those it is, with a counter and a switch for each. Then we ask what the release does beside 0.8.0 on the same machines: calm, among liars, and through restarts.
One machine cannot answer that, since the collapse needs full tunnels and robbed machines, and the simulator did not show it. It takes the night's own 49 validators and five clients.

A second question is whether hundreds of validators, each on a small machine of its own, commit checked payments through a leader's death and a switch of protocol. Earlier large runs had eight to a machine, which shared its clock, disk and tunnel.
One machine carries about 49. The remaining budget of machine time allows 400 machines of two cores, and not 1,000.

## The result

**Release 0.9.0 misses nearly every target of the night.** Its p99 was shorter than that of 0.8.0 in two of three calm nights, and in the third it refused over 1% of the payments. It served six to seven times the reads in all three. At the reference load its p99 was 13 to 33 ms worse in all three pairs.
[The manual](../../docs/reference/performance.md) has those runs. No answer that was checked was wrong.

One set of machines ran everything, in 110 minutes, but for the large network. For the first half hour, the median validator lost 0.3 to 1.1 of its eight cores to other tenants. By the time of the release's own runs, it lost 0.9 to 1.7, and 11 to 21 validators lost over two.
So the earlier runs below show the engine, and the later ones mostly show the machines.

The counters led to three changes: [pacing](../decisions/pacing-a-backlog.md), [links that outlast a freeze](../bugs/a-freeze-taken-for-silence.md), and [sites that outlast a change of members](../bugs/a-change-of-members-broke-up-the-sites.md).
The last was not shown to help. In its one run, on noisier machines, the p99 rose from 0.5 s before the admission to 11 s. That build had no counters, so we do not know why.

## The bottleneck now

**It is the processor time of the worst machine that a payment needs.** A validator's machine takes 3.4 cores in the night, with its tunnel, and a busy member's client 1.9. A machine that loses four or more cores gets only 1.6 to 2.

- If that is a busy member's client, its payments queue before they are sent. In one such run the median was 312 ms and the p99 10 s. The release's worst calm night had such a client, beside a validator that lost 4.1 cores.
- With 16 validators away or abstaining, every quorum needs the worst of the rest, and the network commits a third to a half of the load.
- Under any backlog, slowness still makes work. Flat dealing, fetching and the leader's carrying take a second's bytes from 17 MB to between 30 and 42, and clients move on to stand-ins, which may lie.
- Even a quiet night has a median of about 225 ms, against a floor near 140. By the stages' means, a proposal takes about 25 ms beyond its distance to be ready, and votes wait for the panel's slowest machines. No one step holds most of it.

## The earlier runs

These are in the order in which they ran, apart from those in the entry on pacing. The builds are c05d11eb and later work in progress, with counters. Most lasted 13 to 20 s on 30 million accounts, and ended before all answers were checked.
Where it says five, we had asked for a range of busy members by mistake, so each sent a sixth of the load.

| Build | Case | p50; p99; slowest, in ms | Writes; reads a second, in thousands | Cores stolen at the median |
|---|---|---|---|---|
| c05d11eb | Calm | 226; 342; 496 | 100; 200 | 0.4 |
| | Sixteen restart after 17 s, before any snapshot. Two clients saved nothing. | 438; 7,930; 9,044 | | 0.3 |
| | Sixteen are down. One client saved nothing. | 2,163; 4,948; 5,489 | | 0.4 |
| | The same with a fixed pace. Two saved nothing. | | 53 lines | 0.5 |
| With pacing | Calm, five busy members | 251; 357; 458 | 100; 200 | 0.6 |
| | A step, five | 286; 485; 676 | 98; 200 | 0.6 |
| | The leader is killed, five | 248; 386; 637 | 100; 200 | 0.5 |
| | A flood of reads, five | 216; 330; 450 | 100; 350 | |
| | The leader is frozen | 217; 452; 668 | 100; 200 | 0.4 |
| | 1% loss | 232; 370; 477 | 100; 200 | 0.4 |
| | 300,000 plain transfers offered | 2,867; some refused | 263 | 0.5 |
| | The leader stops as planned, and is back in 2.6 s | 238; 296; 372 | 100; 200 | 0.4 |
| With quicker catching up | Sixteen restart after a minute, on 300 million accounts. At least two were not back after 20 s. | 280; 3,269; 4,006 | 100; 193 | 0.5 |
| | A rolling upgrade from 0.8.0 at half the load. In 130 s, 44 had returned, and none of the payments failed. The activation was not reached. | 247; 2,949; 3,891 | 50; 100 | |
| | One member is admitted and one retired. The newcomer was not voting after 40 s. | 426; 4,440; 5,407 | 99; 200 | 0.9 |
| | One is wiped, and is not back after 70 s | 319; 1,925; 3,146 | 101; 200 | 0.7 |
| With the freeze's third part, and 48 validators | A stall of 3 s, on a network that was already 1.3 s behind | 3,703; 7,619; 8,946 | 71; 178 | |
| | A rolling restart at the whole load, which was refusing payments before it began. Eight had restarted after 120 s. | 6,062; some refused | 90; 193 | 0.8 to 2.1 |

The case `crowd` was rehearsed on these 49 machines, with a p99 of 272 ms. [On 400](../../docs/reference/performance.md#larger-networks), the slowest transfers came at the switch, and the leader's death cost one second a p99 of 696 ms.
The median machine lost 0.1 of its two cores, some lacked AVX-512, and four validators' results were too large to fetch.

Three more pairs timed the reference load under the other protocols, with 48 validators, since the script had failed on one machine.

| p50; p99 in ms; cores stolen at the median | 0.8.0 | Work in progress |
|---|---|---|
| `pbft` | 210; 250; 0.8 | 227; 312; 1.0 |
| `hotstuff` | 284; 437; 1.0 | 271; 385; 1.3 |
| `raft` | 208; 315; 2.1 | 221; 305; 2.3 |

In the worse `pbft` run, and in two of the three worse runs under `panel`, San Francisco's client lost over three cores, against under one beside 0.8.0. But New York and Chicago, whose clients were quiet, were also 6 to 14 ms slower at the median in those pairs. We did not trace that.
