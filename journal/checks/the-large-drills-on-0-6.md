# The large drills on 0.6.0

**Result.** Nothing was mended. Three drills ran unchanged with [their earlier seeds](the-eighth-check.md), and every run failed. The machines could not carry the load, so the runs show no fault of the protocols, and rule none out.
The long wait of `switches-16-down` after the return was never reached.

A model ran them three times each on f39e518 and 4bd671f, in turn, on a virtual machine of 32 cores with nothing else in it. The two builds' ranges overlap.

| `full/` | Longest wait | Changes of view | What the record shows |
|---|---|---|---|
| `pbft-liars-scheming` | 23 to 49 s | 1 to 3 | About 10,000 of the 20,000 transfers a second were committed, from the first seconds on |
| `pbft-crashes` | 32 to 58 s | 8 or 9 | About as many after the restarts. Every validator that returned voted within 2.5 s |
| `switches-16-down` | 22 to 54 s | 2 to 5 | Five runs were given up with 8 or 16 validators down. The sixth was cut off after 240 s |

**The waits over 10 s are a backlog.** While a quorum was well, no run went 1.6 s without a receipt, and the backstop took no turn. In the first two drills the waits grew by about half a second each second, as they must where half the load is committed.
No calm run was made there. So it is not known whether that machine carries 20,000 a second at all, or whether a backlog itself halves the rate.

**A wrong guess.** `switches-16-down` said that 16 validators "never voted again", and broke `durable` and `same-state` for them. That looked like a laggard that cannot catch up. One more run, on 16 cores beside other work, broke the same lines
with the same counts. There the drill's own client had 200,000 submissions in flight, and refused the order to switch. The drill gave up, never started the 16, and waited 60 s for them. Read the line `complete` first.

**In the simulator**, processors are free. With 49 validators on `wan5.toml`, about 100 payments a second or fewer, and one seed:

| Fault | Longest wait |
|---|---|
| 16 scheming liars under `pbft`, for 20 s | 820 ms |
| All are killed, and start again after 4 s | 330 ms from the start |
| The twelve switches with 16 down | 850 ms. The 16 voted 660 ms after their return, with 809 blocks in the chain |

So at a light load none of these faults makes a long wait. To go further takes a machine that a calm run leaves well short of full.
