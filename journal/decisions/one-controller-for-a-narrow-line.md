# One controller for a narrow line

**Problem.** Four controllers share an uplink: TCP's, the pace of each link, the engine's window for the line, and the mempool's window of commits. The first flood of a narrow line paused payments for seconds, and a longer path passed for a full line.
Now that the simulator has bandwidth, we tried whether one controller would do better.

## The mempool's window alone

The simulator's links have ideal congestion control, so taking `line.rs` out leaves one controller, under the best conditions that it could have. The variants are in commit 8e9bf995, chosen by environment variables.
These are the second 8 s of `load --validators 7 --cores 4 --mbit 2 --every 8 4000x16`, with one seed.

| Design | Committed a second | p99, ms | Bytes for each transfer |
|---|---|---|---|
| Both windows, as before | 1,408 | 917 | 115 |
| The mempool's window alone | 319 | 12,882 | 701 |
| The same, starting from 16 KiB | 533 | 8,009 | 379 |
| Only that window admits, but other traffic keeps its shares | 2,173 | 7,301 | 106 |
| The same, starting from 16 KiB | 1,746 | 7,949 | 120 |
| Both windows, starting from 16 KiB | 1,265 | 878 | 120 |

A window of commits learns of a queue only after a commit has waited in it, and does not see repeats and fetches at all. With shares for those it commits half as much again, but payments wait eight times as long. So both windows stay.
We did not build a rate that operators declare. It would be an option that must be right, and does nothing for a dip.

## The first flood

A trace showed unsent bytes growing for 0.4 s before the line counted as full, because it took three samples with a delay of 120 ms. By then they needed 0.7 s to leave, and the view changed again and again.
These are 12 seeds of `waits_are_short_while_load_first_fills_the_lines`.

| Rule | p99, s | Changes of view |
|---|---|---|
| Before | 5.2 to 6.3 | 3 to 6 |
| The first such delay, after three samples of growth | 3.6 to 5.3 | 1 to 3 |
| **After two samples of growth** | 1.7 to 3.6 | 1 to 3 |
| The first such delay with any pile | The same | The same |
| A mempool's window that starts from 16 KiB | 2.0 to 3.9 | 3 or 4 |

Any pile would take each pause for a full line, and a small start would slow bursts on wide lines. So growth counts, and only below 1 MB/s and while deliveries have not fallen, which leaves out outages and busy wide lines.
The test passes with its own seed. Seeds 5 and 11 still miss its 3 s, with 3.5 and 3.6.

**It gains little among 16 real processes.** In three runs each of `issue_relays_on_narrow_lines.py`, on a shared machine, the longest wait was 5.2 s, 7.3 s and over 10 s before, and 5.8, 7.0 and 7.6 s afterwards. That script is still expected to fail.
Its routers drop packets, which the simulator's never do.

## A path that grows

A line stays full for 10 s after its last backlog. In that time, one sample with 50 ms more in flight took back all that its window had gained. Now a line that has been clear for 2 s needs a pile or unsent bytes for that, and follows its pings as if it were not full.
Both expected failures in `line/path_tests.rs` pass. The cost is that a second dip behind a deep router is noticed only as soon as the first was.

A path that grows within those 2 s still passes for a backlog, and has a new expected failure. In that model the worst path takes 83% of its load after 12 s. Believing longer pings once deliveries have fallen by a tenth gave 91%, and by a twentieth 99%.
We kept a fifth, since real deliveries may well vary by a twentieth, and [a floor that crept up](a-window-for-a-full-line.md) once stopped all payments.

## The night

`load --cores 8 --tagged --busy 0,11,22,33,44 --every 1 100000x3` prints the same figures with both changes as without, from the first second on. We did not run it with failures.

## Left as they were

- **An upload's queue.** Its test wants the window open after 0.2 s behind a queue of 0.6 s. A steady queue of the validator's own gives the same samples until sending less has had a round trip to show. We built nothing for it.
- **Readers of history.** They now have an expected failure. A lower threshold would halve an observer's stream whenever peers are a little late, and the simulator has no readers with which to weigh that.
