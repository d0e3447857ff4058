# A router's queue hid the backlog

**Found by** a model that tested [the limit's new evidence](a-queue-that-was-not-ours.md). Seven validators behind 2 Mbit/s and a router's queue of 1 s were offered 10,000 transfers a second.
They settled 3,400, and nothing at all for 6 to 7 s at a time.

**Causes.** A trace of the samples showed two.

- Bytes in a router counted only in a surge. While its queue grew slowly the gain rose to ten times the peak, and the flood began again.
- One sample without an acknowledgement counted as an outage, which excused the next 1.5 s. At 1 Mbit/s such samples came so often that a backlog of megabytes was never evidence.

**Fix, in part.** Once the line is full, a standing queue holds the gain to one while the line carries near its most. A backlog counts whatever its cause, once the line has carried something for 1.5 s without clearing it.

| Release builds on a very busy machine | Settled a second at 2 Mbit/s; the longest gap | Behind another's upload: runs in which a transfer waited 10 s; the largest part that did |
|---|---|---|
| Before | 3,300 to 3,600; 4 to 7.5 s | 0 of 10 |
| The gain is held to two | 3,300 to 3,800; 3 to 5 s | 1 of 6; 0.7% |
| **It is held to one** | 5,300 to 6,300; 2 s | 3 of 9; 3% |
| And each 200 ms of queue halves it | 5,600 to 6,700; 1.3 to 4 s | 2 of 5; 10% |
| The queue counts as a backlog | 7,800 to 9,300; 1 to 2 s | 4 of 7; 5% |

**Wrong guess.** Counting only a queue that came back after the line had drained helped the upload, and brought the stalls back.

**Tests.** `a_routers_queue_stays_short_once_the_line_has_been_found_full` and `bunched_acknowledgements_do_not_pass_for_an_endless_outage` fail without the fix.

**Cost.** Another sender's upload often causes a short backlog, and its queue then holds the limit down for up to 10 s. Nothing was found that tells the two queues apart. Stalls of the whole network seemed worse.

It left a late notice at 1 Mbit/s, a limit that outlasted a dip, and answers that were held back. [A window](../decisions/a-window-for-a-full-line.md) has replaced this limit.
