# The window on a full line shrank for good

**Found by** a model that tested [the window](../decisions/a-window-for-a-full-line.md), which caused it. After one dip or outage on a long path, a validator took less and less load,
although its line had no limit any more. A round trip that grew by 250 ms limited it for 18 s.

**Cause.** The window is the line's peak times its floor and 0.2 s. The floor was the least of the samples' times, which over TCP come in steps of 100 ms and are too short.
Nor did it follow a path that grew. With a floor over 50 ms too low, the window let less than the peak through, the peak followed, and so on.

**Fix.** The floor is at least the distance that pings show. On a full line that distance falls at once. It rises only after deliveries have fallen by a fifth, since a queue of the
validator's own would have kept the line busy. So a slide corrects the floor that caused it.

| Release builds on a very busy machine, 20,000 a second offered | Before | Now |
|---|---|---|
| Settled a second, from 30 s after a dip: TCP, 150 ms | 4,520 | 20,885 |
| The same under `raft` | 2,600 | 20,330 |
| After an outage | 4,850 | 19,880 |
| UDP, 300 ms | 16,190 and 8,195 | 19,750 and 20,105 |
| A round trip grows by 250 ms: unanswered | 67,100 to 123,500 | None in two runs |

Overloaded lines of 2 and 1 Mbit/s settled 9,778 and 5,405 a second, much as before. Repeated dips left 500 transfers unanswered in one run of three, after a slow first dip.

**Tests.** `line/path_tests.rs` has a true round trip, TCP's coarse samples, and pings that wait in the queue. Two of its tests fail without the fix. The older models had no round trip, or an exact one.

**Wrong guess.** That any longer path would be learnt within 12 s. One that grows by 70 ms slides so slowly that it takes 16 s, with up to 28% of the load refused. That test stays, as an expected failure.
Trusting a smaller fall would be quicker, but chance would then lengthen the validator's own queue. We did not try it.

**Cost.** A line that narrows by over a fifth while it is full may take its own queue for distance, and keep a longer queue until that drains. The floor stays under a second.

**What is left.** Pings take 4 s to show a longer path, and the window is too small meanwhile.
