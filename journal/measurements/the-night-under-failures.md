# The night under failures, and with large packets

## The questions

One machine carries a tenth of the night among 49 validators, and 15 separate machines [behave differently](the-night-on-separate-machines.md), since their sites have no spare relay.
So these take 49 machines and five clients.

1. How much of the night's wait is due to the test machines' tunnels? Large packets take most of their cost away, so what remains is ours.
2. What happens at that load when the leader dies, freezes or loses its region, or when sixteen validators restart?
3. Which limit do the step, the flood of reads and 250,000 plain transfers a second meet first?

A fourth question takes one more machine of 32 cores that does nothing else: do the drills among 49 validators pass where nothing competes with them?

A fifth takes only ten validators, since each has the same state and bytes however many there are. Over many minutes at full load, does memory stay flat, do snapshots stall blocks, and how soon
does a wiped or restarted validator vote again?

## The runs

Each figure is **one run of 10 to 35 s** among 49 machines of 8 cores, in ms. Only the first build had link-time optimisation. `bench` sent over 10 ms late in most runs, and the waits include that.
No answer that was checked was wrong. The restart of sixteen was not fully checked.

| Build, processors, MTU | Case | Result |
|---|---|---|
| a318571c, Zen 3, 9,000 | The night | Collapsed, at 55,000 a second. [Signatures](../decisions/signatures-without-avx-512.md) were the limit. |
| c3042698, with AVX-512, 9,000 | The night | p99 225. It was 304 under a leader with 2.5 cores stolen, with other busy members and no purging of memory. |
| | The reference load; the same under 0.6.0 | p99 178; 175 |
| | Leader killed; its region frozen | Slowest transfer 481; 774 |
| | The step; 250,000 plain transfers a second | p99 289; 333 |
| | The flood of reads | **Collapsed**, with a p99 of 11,108. One busy client collapsed before the flood began. |
| | Sixteen restart | **Collapsed.** Fourteen were ready after 23 to 31 s, and two were not within 31 s. |
| 03021e78, Zen 3, 1,500 | The night; the same at 60,000 a second | p99 **2,523**; 373. The first run's machines began late, and one machine's results are missing. |
| | The reference load; the same under 0.6.0 | p99 198; 232 |
| A later trial build that paces reads, with AVX-512, 1,500 | The night, with two pairs of busy members | p99 **764** and **251** |
| | The reference load; the same under 0.6.0 | p99 179; 175 |

In the flood's collapse validators ordered in about 200 ms, while the busy clients waited 11 s and had spread their work over all validators.
Touching each machine's memory before the runs probably gained nothing, since the hosts took it back.

Ten Zen 3 validators ran 03021e78 for 800 s, with an MTU of 9,000, 70,000 writes and 40,000 reads a second. The p99 was 292 at first and 252 at the end.
Memory stayed at 7.6 GB, and a wiped validator voted again after 91 s.

The machine for the large drills was a Zen 3, which could not carry their load. `full/panel-leader` broke `progress` there, with a median wait of 23 s, and kept the other promises. That question stays open.
