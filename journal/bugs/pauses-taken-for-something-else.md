# Pauses that were taken for something else

[The sixteenth check](../checks/the-sixteenth-check.md) found that a thawed validator is slow to catch up, and that starved ones stall. **The first is mended in the simulator. The second is only eased.**

## A validator's own freeze

The check's guess was right. In the simulator, a second after a freeze of 4 s, the validator still reckoned with round trips of 500 ms, and it waits one and a half of those before it asks for blocks.
It now drops every sample that spans a pause of its own of 0.5 s or more. It catches up in 0.23 s and not 1.03 s. This was not timed with real processes.

## Pauses that all share

Two banking drills on one processor show the stall. Their 14 validators get about 4% of it each, and the drills' own clients take 40% or more. The logs showed two faults.

- **Validators sent their clients to each other.** Each had been the slowest for a moment, and stayed slow for up to 64 s because it seemed to trail. But all shared those delays.
  At times four of five refused thousands of submissions as `behind`. In the simulator, four equally starved validators refused 241 of 499.
- **The view changed about every second**, because a peer counted as gone after a silence that was usual there.

Both limits now grow by the usual pause, which the backstop already allowed for. It follows from the median validator's strain, and is zero on healthy machines and under 1 s on any.
So a starved network takes up to that much longer to notice a frozen peer.

All runs have the seed 2460559008, and **all failed**. Each cell gives `panel-banking` and then `pbft-banking`. The drills gave up at different times, from 75 to 236 s.

| Build | Receipts | Longest gap in s | Changes of view |
|---|---|---|---|
| Before | 20,299; 21,794 | 59; 67 | 26; 143 |
| Before, again | 1,139; 4,300 | 62; 62 | 70; 25 |
| With the mend for freezes | 45,228; 15,214 | 110; 70 | 72; 39 |
| And the limit on trailing | 550; 100 | 67; 69 | 12; 15 |
| The same, again | 455; 9,731 | 74; 60 | 43; 21 |
| And the limit on silence | 10,556; 10,163 | 47; 41 | 22; 14 |

Equal runs differ so much that the table shows no sure gain, and the limit on trailing alone may do harm. In the last run of `pbft`, validators answered at least 1,700 submissions in every 10 s after the first 20,
while the client saw nothing for 41 s. So a part of the gap is the starved client's, which held a gigabyte of waiting payments. Validators there still said `behind` very often, which was not traced.

The drills that gave up left two validators paused, which broke `durable` and `same-state`. The third run of `pbft` also broke `refusals` once: a submission got `out_of_order`, and its id settled.
[The manual](../../docs/reference/errors.md) allows that and the checker does not. Neither was changed, and the run's record was deleted before this was noticed.

With all three mends, `panel-pauses`, `raft-pauses` and `panel-busy` kept every promise. `panel-overload` broke `progress` with the seed 2149360677, on a crowded machine and without link-time optimisation.
It did so in three further runs with the mends and in three without, so it is not shown to pass either way.

## In the simulator

Seven validators that lose 96% of their time in short pauses keep up with 3,000 transfers a second, although their leader is frozen every ten seconds. So long pauses do the harm there, and not the lack of time.
If each machine pauses for 1.8 s of every 2, commits stop for 10 s at a time. At 3.6 s of every 4 they stop altogether, and the view changes every two or three seconds.
`commits_go_on_although_each_machine_runs_for_only_a_tenth_of_every_four_seconds` is expected to fail.

Letting a peer be silent for 4 s longer did not help. The likely cause is the cap on a leader's turn, on which the bound on liars' delays rests. Raising it was not tried.
