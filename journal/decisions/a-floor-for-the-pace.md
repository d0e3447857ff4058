# A floor for the pace

**Problem.** The time between proposals grows with the number of validators, and was 1.1 ms among four. At 1,000 transfers a second
they made 680 blocks a second, and used 0.85 cores each on a quiet machine. A block costs about a millisecond, whatever it holds.

**Measured.** Four validators and `bench` shared four cores of a machine that was also compiling. Each run lasted 6 s.

| | Cores of the busiest | p50 / p99 in ms |
|---|---|---|
| No floor | 0.52; 0.35; 0.37 | 6 / 23; 16 / 42; 16 / 41 |
| **14 ms on average, after a burst of 32** (in turn with the above) | 0.24; 0.26; 0.25 | 14 / 27; 17 / 32; 17 / 30 |
| Always 8 ms (one earlier run) | 0.32 | 16 / 37 |

Without a floor, a busy machine slows the pace through strain, which is probably why those runs are below 0.85.

**What failed.** A fixed floor makes the second of any two payments wait, and changed the outcome of scenarios that pay only a few times.
So the floor is a debt, which only a steady trickle runs up. It shrinks as the load grows, and a proposal over 16 KiB is not
counted, so a backlog drains as fast as before. Batches have the same floor, at two fifths of the time.

**Cost.** A program that pays one at a time, without a pause, gets about 70 payments a second. The goal of 0.15 cores would take a floor
of about 30 ms by extrapolation, which such a program would notice.
