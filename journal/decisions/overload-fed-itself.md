# Overload fed itself

## The problem

Offered more than it could carry, a network committed about half of its capacity, and waits of seconds outlasted the overload by half a
minute. A flood also made its validator refuse three quarters of a light client's payments. [The simulator](simulated-hardware.md) showed both.

Showing late batches to everybody was the known cause. Traces of the windows found five more.

| Cause | Mend |
|---|---|
| Late batches went to everybody, and again whole after 1, 2 and 4 s | Showing has a sixteenth of the committed bytes, which the waiting origins split. A repeat is an id. |
| Two windows in a row each held 2 s of commits. Every stream counted as light while it was served, and so took 160 KiB more. | An origin's window holds 1 s, and counts all its uncommitted bytes. A stream is light only beside a greedier one. |
| The windows' fixed minimums were 4.5 s of work for a slow network | In congestion they fall to what the network commits in 120 ms |
| The leader's own batches need no check there, so they passed all that waited for one. It held 900 KB of its own beside 100 KB of another origin's. | They wait for their turn in the checker |
| The leader and its dealers are the busiest, so they looked far or late, and were replaced | In congestion distances do not rise, and a panel takes no attendance. An origin excuses the leader for its own surge. A starved network allows its panel 240 ms more. |
| The door's memory went to whoever came first, and a flood waited 400 ms to be refused | A client may hold eight times what is free. A flood may queue 100 ms of its service. |

## In the simulator

Each row is one seed on `wan5.toml`. Sixteen validators of 0.1 cores carry a little over 3,000 transfers a second with short waits. They
commit more than that under overload, since batches are then larger. The old runs of `panel` lasted 2 s longer than the new ones.

| | Committed a second | Median wait in it | View changes | Waits afterwards |
|---|---|---|---|---|
| 16, 30,000 offered: before | 2,098 | Up to 8 s at the p99 | 3 | 5.3 s after 8 s |
| After | 3,585 | 1.1 s | 0 | 256 ms in the third second |
| The same under `hotstuff`: before | 2,171 | 5.0 s | 4 | 9.5 s in the third second |
| After | 4,339 | 1.3 s | 0 | 236 ms |
| 49 of 0.22 cores, 75,000 offered: before | 4,918 | Up to 5.9 s | 1, and 3 after it | 12 s after 6 s |
| After | 8,558 | 1.0 s | 0 | Normal after 2 s |

Those figures are from before origins dealt their own batches. With that, the tests in `overload.rs` commit 3,446 and 3,789 a second at twice and ten times the
capacity, and refuse none of a light client's payments. Among 49 of four cores, a tenfold burst of 0.2 s on 20,000 a second has a p99 of 248 ms.
Among 49 of eight cores, a step from 30,000 to 150,000 a second at two busy origins has a p99 of 217 ms up to its first second at the top, and no refusal.
Neither was run on real machines.

**The goal of normal waits within 1 s is missed.** An overload leaves about 0.8 s of queue, and at half load that takes 1.6 s to drain.

### Each change by itself

Sixteen validators were offered 30,000 a second for 8 s, with one change switched off in each run. The door and the shorter window had no switch.

| Switched off | Committed | Median, ms | Bytes each | Views | Median in the next 2 s |
|---|---|---|---|---|---|
| Nothing | 3,593 | 1,101 | 220 | 0 | 950 |
| The share for showing | 3,261 | 1,173 | 313 | 0 | 1,095 |
| Smaller minimums in congestion | 3,406 | 1,623 | 250 | 2 | 2,058 |
| The leader's own turn | 3,268 | 1,302 | 248 | 2 | 847 |
| Steady distances and attendance | 3,638 | 1,112 | 216 | 1 | 1,339 |
| A proposal keeps to a part of the window | **4,093** | 1,057 | 181 | 0 | 1,113 |

So the last was taken out again (7f61b759). Without the excuse for a surge, twice the capacity changed the view three times, and committed 2,615 a second against 3,129.

## On real processes

The machine was shared with compilers, at a load average near 90, so rates differed by a third between equal runs. No answer was wrong.
Sixteen validators on three cores and `wan5.toml` carried 4,000 a second, and were offered 60,000 for 4 s. The builds alternated.

| | Before | After |
|---|---|---|
| Receipts a second | 6,494; 6,094; 7,694 | 9,470; 8,080; 8,353 |
| p99 in the overload, s | 3.5; 5.3; some unanswered | 1.7; 1.6; 1.4 |
| Light clients without a receipt in 2 s | 53%; 92%; 51% | None |
| Panels that stalled their view | 3; 3; 2 | 1; 2; 1 |
| p99 in the first 4 s from a cold start, s | 1.0; 0.9; 0.6 | **4.9; 3.4; 2.3** |

The last two rows led to three more changes: the allowance for a starved panel, more spare room for the busier origins, and the mend to the client's queue below.
With those, and with dealing, two more runs lay on either side of one more of the old build:

| | Before | After |
|---|---|---|
| Receipts a second | 7,125 | 9,520; 9,526 |
| Light clients without a receipt in 2 s | 61% | None |
| Panels that stalled their view | 2 | 0; **1** |
| p99 from a cold start, s | 1.1 | 0.5; 1.4 |

Waits were normal after 2.1 s in the first. The other's slow start makes that figure meaningless. The capacity was not measured by itself,
and 49 real validators were not run.

## The client

Every new submission that queued gave the older ones a retry, so 25,000 of them went round all validators at the offered rate. A copy sent
elsewhere counted as light there and overtook its original. That made the first validator a suspect, and all that waited on it were copied for free.
Now `busy` closes a congestion window, and what merely queues is not copied.

Four validators on one core were offered 200,000 payments in 5 s. These are their processor seconds, in two alternating runs of each build.

| | 0.6.0 | Version 3 before | After |
|---|---|---|---|
| Gateway | 1.18; 1.24 | 2.09; 2.06 | 1.53; 1.54 |
| Receipts for copies | 0.58; 0.39 | 0.29; 0.55 | 0.16; 0.10 |
| Intake | 1.22; 1.22 | 1.57; 1.49 | 1.69; 1.66 |
| Consensus | 1.97; 1.80 | 2.13; 2.17 | 2.25; 2.31 |
| Log | 0.49; 0.53 | 0.43; 0.50 | 1.13; 1.10 |
| All threads | 9.73; 9.61 | 11.11; 10.87 | 11.61; 11.42 |
| Longest wait, s | 5.7; 5.8 | 9.6; 9.5 | 6.7; 6.5 |

So most of version 3's loss under overload was in the gateway, and the client's window takes back two thirds of that. The last build also packs
its log, which costs as much again. **Such a network still commits less than under 0.6.0.** The intake's and the consensus thread's rise were not traced.

## What failed

- **Minimums that faded while batches queued, and grew back otherwise.** They grew by twice a slow network's rate, so the queue swung and panels stalled.
- **Minimums that always shrink in congestion.** A wait with another cause would then lower the rate without end. They now shrink only near the known peak.
- **A flood that queues only what it was served.** A full line gives room in lumps, and the stream never grew into them.
- **A client's window that new submissions could pass.** They used every place that became free, and those that had been told `busy` waited for seconds.
- **Equal spare room for all origins.** A leap from idle to 30,000 a second at two of 49 had 17% refused. Spare room now follows the load, and none is.
- **Showing only ids.** This was not built. The origin knows that nobody has an unproposed batch, so its id would only add a round trip to a censor's term.

## What it costs

- A batch that has waited 3 s is shown whatever the share, and so is a manifest. The bound on liars' delays rests on that. Answers to fetches keep their old limit, since catching up needs it.
- Under overload a censored member waits 6 to 7 s among sixteen, until the backstop acts. Sixteen liars that claim to wait cut a victim's share to a seventeenth.
- A leader has eight times as long for 2 s after an origin's clients have doubled their rate, at that origin only.
- `Client::submit` keeps what it was given until its timeout. So a client that was itself offered too much has long waits until it has worked that off.
- `Host` has one more method, `is_congested`.

The engine had 127 named durations, and has 126. This work removed three and added none, though two of the three only merged with an equal one.
Dealing added two. `Load::is_served` is gone, but three new tests of the load took its place: congestion, a surge, and nearness to the peak.
