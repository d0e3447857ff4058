# A laggard under load never caught up

**Found by** a model that checked release 0.8.0 against its record of clients, and by another that stressed it. The first fault is new in 0.8.0.

**How it showed.** A validator on a new disk copied some blocks while payments went on, and then stayed `following` for good. With one more of four down, payments stopped.
A laggard that did not stop fetched 82,000 transfers a second, so under a greater load it never gained.

**Causes.** There were three, and each hid the next.

1. [Waypoints](receipts-swelled-after-a-catch-up.md) shared 256 places with the certificates that wait to be committed, and a busy chain fills those in under 4 s. A new certificate then pushed out a waypoint that had been counted as settled.
   Commits waited for waypoints, while the request for those waited for commits to make room.
2. Short of that deadlock, the lack of room had the laggard ask for a stretch's waypoints only after it had committed the stretch before.
3. Each peer was asked for 256 KiB in a round trip, however wide the line was.

**Fix.** Waypoints have 128 places of their own, which is a new term in the budget: about 8 KB for each member. A request waits for room only if waypoints *before* the waiting commit take it. Those commits wait for nothing, so no cycle is left.
If three tries get no answer at all, further commits do not wait until some peer answers again. Silent peers had cost about 3 s for each stretch.

Each peer has a window of twice what it has lately sent in one round trip, from 256 KiB to 4 MiB. It falls back when an answer is overdue. The limit for the whole line stays, so a narrow line is asked for no more than before.
The window takes no memory, since all that is asked for has its room in the tree already.

**Weighed.**

| Option | Result |
|---|---|
| Never wait for waypoints | By itself it gained nothing (81,000 a second), and it breaks promise P15. |
| A fixed window of 4 MiB | By itself it gave 260,000 a second on an idle network, and 81,000 under load. Among 49 a peer serves 4 MB a second, so a request would queue for a second, and pass for lost. With small batches it would also overflow the peer's 24 KiB for requests. So the window is measured, and still has 256 items at most. |
| Wait for room only while an earlier certificate remains | It ended the deadlock in 20 of 20 starts, but leaves the second cause. |
| Let waypoints push out the highest certificates | It needs no new term. But a proposal that is final could lose the certificate by which it is to be committed. |

**A fourth cause.** The simulator's scrambling liar found another when new bytes changed its draws. It claimed once that its disk took 16 s. A restarted validator did not vote yet, so that disk was the slowest of a quorum, and counted
towards the round trip. The validator then gave the liar 25 s to answer a request. Disks now add half a second at most to that wait. We first suspected a false claim of a recovery, and the trace showed none.

**A wrong guess.** The first scenario for the window passed without the fix. Its laggard still heard the new batches from their origins, and so had to fetch only the few that it had missed.

**Tests.** The simulator's `catch_up_under_load.rs`. On real processes, five starts on a new disk under load all voted. A validator 100 ms from its peers woke 217,136 transfers behind
a load of 50,000 a second, and was 1,072 behind ten seconds later. That is one run, on a busy machine.
