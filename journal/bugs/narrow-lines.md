# Narrow lines stopped all commits

**Found by** a model that put seven validators behind 4 Mbit/s and offered 2,000 transfers a second. Nothing settled for 20 s and more, with two changes of view a second.

**Cause.** Nothing in the engine knew that the line was full. We counted one validator's frames by kind. Its line carried 500 KB a second.

| What filled it | How much |
|---|---|
| New batches. The door took 200 KB before it said `busy`, and each byte goes to six peers | 240 KB/s, for five seconds |
| The same batches again, every 1 to 4 s, while their first copies still queued | 300 to 900 KB/s of batches in all, without end |
| Heartbeats with lists of late batches | 55 KB/s |
| Under those, the transport's resends, and up to three copies of each small segment | At 1 Mbit/s, 25 KB/s of frames filled the whole line |

So a proposal's batches never arrived before its leader was replaced.

**Fix.** The transport tells the engine how long frames take on each link, and how many bytes arrive. When frames queue on the way to every quorum, the engine takes what
arrived as the line's rate (`engine/src/line.rs`). Intake, proposals and all repeats keep to shares of it, and every wait allows for the queue. A link that heavy loss has jammed goes by TCP at once,
and one that has been cut to a low rate adds no parity.

The measure comes from the transport because that can leave out the time that a peer waits for a processor. Heartbeats' round trips cannot, and would have throttled a busy machine for nothing.

| Transfers a second, of 2,000 offered. One run each, on a busy machine | Before | Now |
|---|---|---|
| 7 validators, 4 Mbit/s, release builds | 0 | 1,525 |
| The same under `raft`, `pbft` and `hotstuff`; with queues of 5 ms and 2 s; with 20,000 offered | | 900 to 2,000 |
| 7 validators, 1 Mbit/s | | About 130 |
| 16 validators with relays, 4 Mbit/s | | About 200, with a change of view every second or two |

All but the first row are of development builds, some from before the last changes.

**Wrong guesses.**

- Cutting the rate at every sample took it down to a twentieth, and gave 750 a second. It is now cut once for each queue, and only a quarter of it is used while the queue drains.
- The engine's limit alone was not enough at 1 Mbit/s, or among 16. The transport's copies and resends kept the line full.
- Resting a jammed link for 15 s at once kept datagrams off a path that had only lost the large ones, and healed. The rest now begins at the second jam.

**Tests.** `scripts/known-issues/mended_narrow_lines.py`, the tests in `line.rs` and `backlog.rs`, and `a_sample_shows_a_narrow_line_and_not_a_busy_receiver`. The simulator's lines are never full.

The limit as first written [throttled wide lines too](a-queue-that-was-not-ours.md), and now rests on other evidence. The figures and costs here are the first version's.

**Cost.** After a queue of 120 ms has stood for 0.3 s, intake is limited until 15 s have passed without another, though the limit soon grows. A leader that is late in that time has up to a second
more, and each turn of the backstop up to two, beside the queue. The transport has one `unsafe` call, which asks the kernel for a socket's unacknowledged bytes.

**What it did not mend.** With relays, far less settles than the line could carry, since each change of leader sends the waiting batches again. Heartbeats have no share, so a line must carry those.

That is still so, and is not the limit's doing: at 16 validators and 4 Mbit/s, 100 transfers a second settle at once, and 300 stop all commits without a limit. With it, 100 to 230 settle, and receipts
pause for up to 8.7 s. The first version carried 313 in one run, since it was slower to let go. The likely cause is that a follower's limit follows its own line, while the leader's is the full one.
[A later design](../decisions/a-window-for-a-full-line.md) mended most of that. Until then, in `scripts/known-issues/issue_relays_on_narrow_lines.py`, 98% of the transfers waited 10 s, and with the first version 64% did.
