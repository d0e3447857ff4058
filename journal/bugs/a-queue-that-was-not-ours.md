# Outages and other senders' queues passed for a narrow line

**Found by** a model that tested [the fix for narrow lines](narrow-lines.md). After an outage of 0.7 s a validator served a tenth of its load for 12 s, and with one every 6 s, for good.
An upload on the same uplink left half of the load unanswered.

**Cause.** Any delay counted as a full line. The rate was then what had just got through, which in an outage is nothing, and behind another's queue is only what was offered.
Each further cut started from what the limit itself had let through.

**Fix.** Delay now only lengthens waits. A limit needs a backlog of the validator's own bytes that stands for 0.3 s while the line carries near its recent peak. The transport reports what
congestion control holds back, and what is flying. The limit is the peak times a gain, which is the inverse of the average backlog. So without a backlog it grows by itself, and there is no
state in which it can rest. What piles up in an outage is no evidence.

| Release builds on a very busy machine | Before the first fix | First fix | Now |
|---|---|---|---|
| Settled of 10,000 a second, from 3 to 10 s after an outage of 0.7 s | All | 1,286 | All |
| An upload behind a queue of 500 ms: unanswered; the longest wait | None; 5 to 7 s | 48% | None; 6 to 8 s |
| 7 validators behind 4 Mbit/s, of 2,000 a second | 0 | 1,360 to 1,580 in 4 runs | 1,630 to 1,930 in 12 runs |
| The same, with a router's queue of 2 s; the longest gap | | 2,100; none | 1,400; 2 s |

**Wrong guesses.**

- A gain that followed only the present backlog kept the line brim full. Votes were lost with the rest, and commits paused for 3 s.
- A gain with a ceiling throttled a lossy line. Batches are charged before they are packed, at up to twice their size on the line, and each of them brought only 120 ms of room however seldom they came.
- Unsent bytes alone show the backlog too late where datagrams are lost, and never behind a deep router, which gave a gap of 9 s. Lost datagrams now count as unsent, and so does a surge of flying bytes.
- The link to a laggard held 16 s of answers, until [those had a share](answers-filled-the-line.md).

**Tests.** Those in `line.rs`, of which `an_outage_limits_nothing`, `another_senders_queue_only_lengthens_waits` and `a_line_that_widens_a_hundredfold_is_used_within_five_seconds` fail without the fix.

**Cost.** A narrow line is noticed a little later, and commits on it are less even. One that narrows suddenly is noticed only when its old peak is forgotten, after 2 to 4 s.
A queue that grows slowly in a router [was missed](a-queue-in-the-router.md).

A steady loss of 20% is near the limit of TCP itself. With every build, some runs at 10,000 transfers a second leave part of the load unanswered. At 15%, all settled.

With an outage of 1.5 s in every 5 s nothing is limited and all settles, but the longest wait was 2.2 to 7.8 s in ten runs, against 2.1 to 3.5 s in nine before the first fix. The cause is not known.
