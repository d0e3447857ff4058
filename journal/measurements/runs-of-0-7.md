# The runs of release 0.7.0

## The questions

Every earlier figure of the night is [one run of a development build](the-night-under-failures.md). One machine carries only a tenth of that load among 49 validators, so these questions take 49 machines and five clients.

1. What is the night's p99 with an MTU of 1,500, as the worst of three runs of a release build? Is the reference load any worse than under 0.6.0?
2. Did the mends end the collapses under a flood of reads and a restart of sixteen?
3. What do a frozen leader, liars, an overload and a change of members cost at that load?

A fourth question takes one machine of 32 cores that does nothing else: do the drills among 49 validators pass there?

## The machines and builds

We borrowed five sets of 54 virtual machines with 8 cores, in this order, all with an MTU of 1,500. We gave up sets 2 and 4 early, in the hope of quieter ones, and did not get them.

| Set | Processors | Cores lost to other tenants in the night: median; worst | Build |
|---|---|---|---|
| 1 | With AVX-512 IFMA | 0.4 to 0.5; 4.2 | 35ecb293 |
| 2 | Without AVX-512 | Not read | A trial merge between the other two builds |
| 3 | An older kind with IFMA | 1.1; 3.7 | The same trial merge |
| 4 and 5 | The same older kind | 1.2 to 1.4; 4.6 | bd0f1208, the release's code |

The trial merge had new ids of holds, which the replay in `bench` did not know yet. It called millions of answers wrong, so **the runs on sets 2 and 3 are unchecked**. With the replay mended, no checked
answer was wrong. `bench` often fell behind its schedule, and the waits include that. Times are in ms.

## The runs

| Set | Case | Result |
|---|---|---|
| 1 | The reference load; under 0.6.0 | p99 186; 181 |
| | The night for 15 s, twice; for 40 s | p99 269 and 240; **2,933**, with 143,000 reads a second. In the last, a busy member's client had lost 4.2 cores, while validators ordered in a mean of 158 ms. |
| | 100,000 plain transfers a second; `--burst 10`; the step | p99 189; 376; 973 |
| | The flood of reads | p99 1,925 before it and 3,621 during it, with the same starved client |
| | Twice a capacity of 250,000 | It committed 117% of that, refused no light client, and was normal at once. But 495,164 submissions got no answer in time. |
| | The leader frozen; five validators stutter | Slowest 573; p99 250 |
| | Sixteen liars | p99 1,253, and 313 in the last five seconds |
| | A member that sends 40% is retired | Slowest 2,441 |
| | Sixteen restart | p99 7,029, slowest 9,667. None was ready within 35 s. |
| | A rolling upgrade, with a restart every 3 s | **Collapsed.** Thirteen validators never caught up, 810,083 submissions were refused, and the activation was refused. |
| 2 | The night | p99 549, with 169,000 reads a second |
| 3 | The night; the flood | p99 1,270; 2,085 |
| | Sixteen restart | All were ready after 14 to 37 s. The p99 was 13,959, and 22,292 submissions were refused. |
| | The rolling upgrade | All came back, after 10 to 86 s, and the version was activated. The p99 was 18,350, and 163,743 submissions were refused. |
| 4 | The reference load; under 0.6.0, in turn | p99 364, 225, 399; 427, 352, 317 |
| | The night; under 35ecb293 | p99 1,761, 1,925, 1,642; 1,446. The first and third runs ended before their check did. |
| 5 | The reference load; under 0.6.0 | p99 300; 364 |
| | The night, twice; under 35ecb293 between them | p99 8,192, and then a **collapse** with 42,206 refused; 5,620 |
| | A quarter of the night; half of it | p99 369; 913 |
| | 50,000; 100,000; 175,000; 250,000 plain transfers a second | p99 555; 517; 7,094; over 1% refused. It carried about 160,000. |
| | A light member is retired in the night; in a quarter of it | Slowest 11,272, on a network that was already behind; 737 |

Two runs on set 1 were too short for their surge, and a comparison of two builds on set 3 never started. They gave no figures.

## What we learned

- **The night needs machines that keep their cores.** On set 1, stretches of it had a p99 of about 210. Where some machines lose half their cores, a backlog builds and drains slowly or never.
- **The release's code may be worse than 35ecb293 on starved machines.** The older build had the lower p99 on both sets, in one run on each. The noise is as large as the gap, and no change was timed by itself.
  [A later comparison in the simulator](the-last-changes-of-0-7-on-starved-machines.md) found no harm where the network keeps up, but covered neither a backlog nor the client.
- [Serving laggards faster](../bugs/laggards-waited-for-the-busiest.md) probably is what let all validators return on set 3. A return still takes far longer than the 3 s between the rolling upgrade's restarts, so
  about ten were down at once. The manual's steps wait for each one, and were not timed at this load.
- We first guessed that a longer replay made the later restarts slow. But two validators came back within 8 s late in that run.

No run lasted 30 minutes, or had 1% loss, power cuts, partitions, ten times the capacity or 1,000 machines.

## The large drills

`scripts/drills.sh full/` ran once with 35ecb293, unchanged, on one machine of 32 cores with IFMA. **Thirteen of 24 passed.** `switches-16-down` broke `recovery`. These broke `progress`, and no other promise:
`panel-leader`, `pbft-leader`, `raft-leader`, `pbft-mix`, `hotstuff-silence`, `raft-silence`, `panel-liars-mixed`, `pbft-liars-scheming`, `hotstuff-liars-mixed` and `hotstuff-liars-scheming`.
Seven of those had median waits of 4 to 29 s. One sample showed the machine four fifths busy, so their load probably still does not fit.
