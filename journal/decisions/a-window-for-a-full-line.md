# The limit on a full line noticed a flood late, and outlasted a dip

**Found by** a model that tested [the last limit](../bugs/a-queue-in-the-router.md), and by the one that wrote it. It showed in four ways.

- Overload at 1 Mbit/s stopped all payments for up to 20 s.
- After a dip of 3 s, a validator served a fraction of its load for 5 s more.
- Answers to a laggard kept to a fifth of a line that nothing else wanted.
- Sixteen validators behind 4 Mbit/s settled a tenth of 400 transfers a second.

**Causes.** We traced every sample, and each second's bytes by kind of message. The estimate of the rate was only one cause.

| Cause | How much | Fix |
|---|---|---|
| The gain remembered a backlog for seconds, and the peak fell to what the gain let through | 5 s after each dip | Batches fill a window of unacknowledged bytes, which remembers nothing |
| Only reliable frames counted as flying | 22 KB were seen of a router's 125 | Every datagram counts until its receipt |
| Loss from congestion made the links add copies and parity | 130 KB/s of frames took 450 KB/s | None on a full line |
| Each little room became a batch of its own. A quarantined origin gets only eight through in each round of reports | Batches waited 2 to 3 s beside an idle line | They are 100 ms apart |
| Batches were charged before they were packed | About four times too much | They are charged as packed |
| Fetches, repeats and complaints came before the queue had drained, and added to it | Up to 300 KB/s on a line of 500 | On a narrow line every wait allows 0.5 s |
| A relay sends each piece to its whole circle at once, which overflowed the router | Commits took 2 to 6 s | No relays on a narrow line |

The window is still a rate times a time, since a fixed number of bytes suits only one line. But the backlog closes it within a sample, so an estimate that is twice too high only makes the queue twice as long.

| Release builds on a very busy machine, one run each unless it says more | Before | Now |
|---|---|---|
| 7 validators, 10,000 a second offered, 2 Mbit/s, a queue of 1 s: settled a second; the longest gap | 6,001; 3 s | 9,900 and 10,100; 0.5 s |
| The same at 1 Mbit/s | 950; 10.8 s | 6,500 and 5,700; 3.1 s |
| The same with a queue of 100 ms | 1,664; 11.6 s | 3,977; 2.6 s |
| 5 under `raft` at 1 Mbit/s | 1,877; 4.5 s | 9,674; none |
| Dips to 3 Mbit/s: unanswered; the median wait | 5%; 3.1 s | None in 5 runs of 6, and 0.01% after a slow first dip; 0.3 to 0.5 s |
| A laggard fetches 1.5 million transfers at 8 Mbit/s | 32 s | 18 s |
| 16 validators at 4 Mbit/s: transfers that wait 10 s | 90% | None in 17 runs of 20, and at most 0.12% |
| Behind an upload: the longest wait | 7 to 9.5 s in 3 runs | 7.6 to over 10 s in 5 runs |
| The same at 15,000 a second and 40 Mbit/s: unanswered | 0.01% | None, and 0.4% |

Some of the new figures are from before the last two adjustments. Behind an upload nothing was gained, and the longest waits may be a little longer.

**Wrong guesses.**

- The least recent round trip as the window's floor, with a pause every 2 s to drain the queue. At 1 Mbit/s the queue outlasted the pause, the floor crept up, and nothing settled for 48 s.
- A floor that never rises. Behind an upload, 28% of 15,000 transfers a second went unanswered. It now rises only while the validator sends under half of what it has been able to.
- Measuring the backlog against a capacity that grows while the line is calm. The growth hid the backlog, which let it grow on.
- A peak from a quick average alone. TCP's acknowledgements after a loss showed four times the line's rate.
- Keeping the relays, with slower dealing and later requests for pieces. That passed one run in four.
- Letting the line stop being full while the window held its queue short. A flood then came every 10 s.

**Tests.** In `line.rs`, the four expected failures are ordinary tests now, and three are new. So are `a_full_line_gets_neither_copies_nor_parity`,
`a_sample_counts_signals_as_flying_until_their_receipt_comes` and `a_leader_on_a_narrow_line_uses_no_relays`.

Three tests had been eased with the earlier fixes. `limits_nothing` demands no delay again, the deep router runs for 1,200 steps, and a queue of 200 ms must fill the line.
That queue now comes with its own 200 ms of bytes. The first version had only a delay, which the test of another sender's queue requires to limit nothing.

**Cost.** For 10 s after its last backlog, a validator on a narrow line notices a failed leader up to 2 s later, and a lost packet costs it a round trip.
Without relays, one origin must send each batch to everybody, so a load that all comes from one member gains less than an even one.
A new batch is packed once more while the line is full.

**What is left.**

- Nothing knows a line before it has been filled once. That first flood still pauses commits for 2 to 5 s, and often changes the leader. Among sixteen, a few transfers then waited 10 s in some runs.
  So `issue_relays_on_narrow_lines.py` is still expected to fail. It now also demands that no transfer waits a second, and fails outright if half go unanswered.
- Another sender's queue closes the window until it has shown itself to be that. A transfer that gets `busy` several times can then wait 10 s. `line.rs` has an expected failure for it.
