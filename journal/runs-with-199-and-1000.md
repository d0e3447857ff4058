# Runs with 199 and 1,000 validators

**Result.** Among 199 validators at 20,000 transfers a second, p99 fell from 3,629 ms to 312 and 321 ms. With the leader killed,
the slowest transfer took 584 ms. The goal of 220 ms for p99 is missed. **No network of 1,000 has been run**: the time set aside
for it went into mending the faults below. All that is known of that size comes from the simulator, in
[a-thousand-validators.md](a-thousand-validators.md), and predates these changes.

## Method

Each validator had a virtual machine with two cores, and each region a client machine with four. The round trips were those of
`wan5.toml`, and packets held 60,000 bytes. Traffic went through tunnels that use the machines' own cores: about 0.3 of a
follower's 0.8, and more of the leader's. Machines differ in speed by up to a factor of two. All runs used the same machines.

Every run had a fresh network of 2 million accounts with `panel`, default settings and a new seed. The load began 12 to 20 s
after the validators, and its first 5 s are not counted. From run 9 on, the clients may have begun up to a few seconds apart.

Runs 1 to 4 used commit 9ad699e or release 0.4.0. The others used later commits of the same day with the changes below, and read
their intervals from the environment. The last three had the values that are now in the code. That code itself has not been timed.

## Every run

Times are in ms. *Pace* is the interval between proposals, and then between one origin's batches. No run had a wrong, refused or
unanswered transfer. In the two marked runs the validators were stopped before every client had finished its check.

| Run | Changes | Pace | Seconds | Fault | p50 | p99 | Slowest | Changes of view under load |
|---|---|---|---|---|---|---|---|---|
| 1 | None | 39, 16 | 15 | | 743 | 3,629 | 5,210 | 9 |
| 2 | None | 39, 16 | 15 | Leader killed | 296 | 2,908 | 3,858 | 8 |
| 3 | Release 0.4.0 | | 15 | | 3,719 | 16,843 | 22,413 | About 9 |
| 4 | None, while sampled and profiled | 39, 16 | 10 | | 610 | 4,088 | 5,636 | 6 |
| 5 | A | 39, 62 | 10 | Leader killed | 256 | 484 | 690 | 1 |
| 6 | A | 39, 62 | 15 | | 275 | 482 | 664 | 1 |
| 7 | A | 39, 62 | 15 | | 289 | 515 | 983 | 1 |
| 8 | A | 39, 62 | 15 | | 275 | 1,040 | 1,323 | 1 |
| 9 | A | 58, 92 | 10 | | 271 | 384 | 465 | 0 |
| 10 | A, no slowing under strain | 39, 101 | 10 | | 278 | 431 | 557 | 0 |
| 11, check unfinished | A, early B, C | 39, 62 | 8 | | 254 | 2,294 | 2,572 | 0 |
| 12 | A, early B, C | 48, 48 | 8 | | 268 | 823 | 1,065 | 0 |
| 13 | A, early B, C, while sampled | 58, 92 | 10 | | 318 | 563 | 717 | 0 |
| 14 | The same with one verifier, not sampled | 58, 92 | 10 | | 294 | 618 | 838 | Not read |
| 15 | A, early B, C, D | 58, 92 | 9 | | 264 | 366 | 511 | 0 |
| 16 | A, early B, C, D | 58, 64 | 9 | | 255 | 360 | 460 | 0 |
| 17 | A, early B, C, D | 39, 62 | 9 | | 258 | 376 | 821 | 0 |
| **18**, check unfinished | All | 58, 64 | 15 | | 238 | **312** | 428 | 0 |
| **19** | All | 58, 64 | 10 | Leader killed | 237 | 384 | **584** | 1 |
| **20** | All | 58, 64 | 15 | | 243 | **321** | 473 | 0 |

Three further runs gave no figures, because the validators started after the load was due.

In the last three, the median machine used 0.8 cores and the busiest 1.3. No validator held more than 302 MB.

## What was wrong

The leader took up to 16,000 packets a second, and both its cores were full. Origins found it late and showed their batches to
everybody, which made more work. Each successor inherited the backlog, and was replaced in half a second. The simulator had given
p99 232 ms and a leader at half a core, since it has no transport and charged 25 µs for a packet.

None of these changes does anything up to 64 validators.

| | Change | Gain |
|---|---|---|
| A | Origins send fewer batches, and give the leader 3.2 ms longer for each validator past 64. Strain slows the pace half as much | No cascade of views. The parts were not timed apart |
| B | A leader that has led for 10 s may look further away. In runs 6 to 8 the lead moved to a neighbour, probably since load lengthens the leader's pings | No change of view without a fault. An early form also stopped the first move to the best region, and cost about 15 ms of p50 |
| C | Acknowledgements wait up to 120 ms, and the leader checks signatures in larger jobs | None shown alone. The leader sends about 2,000 packets a second |
| D | A link sends no parity until it has lost something. A quiet link had needed half a minute to show that it was clean. Pieces also get longer turns | The leader takes about half as many packets. Run 13 against 15: p99 563 to 366 |
| | Proposals are half as far apart again | Run 17 against 16: p99 376 to 360, one run each |

One guess was wrong: that fewer batches would be enough. Runs 10 to 14 still had bursts of slow transfers until D.

## What it costs, and what is left

- A lying leader can delay batches 430 ms longer among 199 validators before it is replaced, and 3 s longer among 1,000.
- A frozen leader is found no sooner than that. Only a killed one was tried.
- A large network's link mends its first loss by resending, which takes up to 160 ms longer than it did. No run had added loss.
- Runs 6 to 8, 11 and 12 were slowest about 11 s into the load, and the cause was not found. The last runs do not show it.
- A follower uses 0.8 cores here, so 1,000 validators on one core each may not carry this load.
