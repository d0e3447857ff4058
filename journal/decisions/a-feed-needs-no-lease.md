# A feed needs no lease

**Problem.** Python's feeds handed out buffered rows for 500 ms after a freshness proof. No validator promises anything for that time, and the
clock can stop, so `next(feed)` could return a credit that a recovery had undone. [A second reading](../checks/a-second-reading-of-version-3.md) found it.

| Option | Verdict |
|---|---|
| A shorter lease | It only makes the wrong answer rarer. |
| Make `credits` yield lists | It gives programs of 0.6.0 another meaning. |
| A proof for each item, and new calls that yield runs | Chosen. Old programs stay right, but pay a round trip for each credit. |

One native call, `take(rows_max)`, replaced `fill`, `take` and the stopwatch. It also closed a second hole. Once a feed had heard of a recovery, its
check failed at once from memory, so it handed out the kept rows with no new proof. A second recovery could have undone those. The feed now goes
back to the kept block, and proves that.

## The restored fault tests

| Test | Result |
|---|---|
| Credits under proofs of 2.05 s | One run has all five. |
| An endless reply to a short read | It passes. |
| A liar that drips the founding accounts | It failed: the liar served all 100 pages. A source of pages now has a turn of half the timeout, as it had in Python. |
| A frozen validator, with and without an earlier outage | It is left before any hedge is due, on a paused clock. |
| One that is frozen before its first pulse | It fails, and is a known issue. In a stalled network, about 830 of 5,000 submissions moved in 15 s. |

The first draft of the dripping liar passed for a wrong reason. It was slow at proofs too, and became a suspect for those after five pages.

Watching a stream from its opening would mend the last case. But the client then knows no round trip, and would have to tell a frozen
validator from a handshake on a slow line. That has not been tried.
