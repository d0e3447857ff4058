# What the first liars broke

**Problem.** The engine's defences had been weighed on paper, and tested for progress within seconds. Nothing had
measured waits under validators that want to do harm.

**The liars.** A liar is a whole validator with a filter on its frames, because a leader must hold the ledger's state to
be believed. That cost the node one seam, `Relay`. Lies told to the liar's own engine turned out to be the shortest: a
censor just doesn't hear its victim, and a usurper hears that no honest validator votes.

## Faults found

Found in virtual time on `wan5.toml`, unless marked. Waits are those of honest validators' clients.

| Lie | Before | Root | Change | After |
|---|---|---|---|---|
| Mute, claiming no distance; 5 of 16, PBFT | 7 changes of leader in 20 s; p99 2,050 ms | The best claimed reach made every honest leader remote, and liars led in a row | Compare with the (f + 1)th best claim; shuffle the succession | 1 change; 880 ms |
| Each batch to one validator; 5 of 16, PBFT | 16 changes; p99 7,410 ms | A new leader had no time to take over, and a proposal did not count until its batches had been fetched | Allow for both; keep batches in quarantine once they are in it | 1 change; 1,270 ms |
| Slow; 5 of 16, PBFT | p99 700 ms for ever | It stayed inside the timeout | Replace a leader that is late for more than f senders | 190 ms once replaced |
| Batches to all but the leader; 16 in a row of 49, HotStuff | p99 3,710 ms | A validator that lacked a batch asked the liars one after another | Ask in a scattered order, and three at once after a failure | 400 ms |
| Equivocation; 16 of 49, PBFT, real processes | p99 1,327 ms; the liar kept the lead | It fooled only f validators, who followed by catch-up | Send evidence to all; suspect a convicted leader | 351 ms |
| Forgery; the same | p99 1,032 ms | A convicted peer still had its whole allowance of checks, and the lead | A sixteenth of it | 434 ms |

The last two rows also span a change of pace, and the lies began earlier in the second runs, so not all of their gain is
from these changes.

## On real processes

16 liars among 49 on one busy 32-core machine, `wan5.toml`, 20,000 transfers a second, 200,000 accounts. Each row is one
run, measured for 8 to 10 s after the warm-up. The lies begin in the warm-up's first seconds. Liars' own clients are
included.

| Protocol | Liars | Warm-up, s | p50, ms | p99, ms | Changes of leader | Most buffered, MB | Resident, MB |
|---|---|---|---|---|---|---|---|
| PBFT | None (older pace) | 6 | 254 | 335 | 0 | 1.6 | 123 |
| PBFT | 16 kinds mixed | 16 | 227 | 304 | 5 | 3.6 | 154 |
| PBFT | `equivocate` | 6 | 282 | 351 | 5 | 2.0 | 128 |
| PBFT | `forge` | 6 | 312 | 434 | 8 | 2.5 | 129 |
| PBFT | `flood-future` | 6 | 242 | 318 | 0 | 5.0 | 144 |
| PBFT | `withhold-from-leader` | 6 | 245 | 317 | 0 | 1.9 | 122 |
| PBFT | `mute`, numbered in a row | 6 | 323 | 421 | 3 | 7.6 | 150 |
| PBFT | `slow` | 6 | 304 | **1,565** | 7 | 8.5 | 160 |
| PBFT | `slow` | 16 | 224 | 268 | 7 | 8.3 | 143 |
| HotStuff | 16 kinds mixed | 16 | 334 | 958 | | 6.4 | 162 |
| HotStuff | The three floods, `hoard`, `deaf` | 16 | 271 | 393 | | 9.3 | 155 |
| HotStuff | `withhold-from-followers` | 16 | 476 | **1,634** | | 13.8 | 159 |

Buffers are one honest validator's, sampled each second. In the last run 15,441 of 521,349 transfers, all in the warm-up,
got no answer within 6 s. `bench` counts wrong answers in both mixed runs, because it also asks the liar that cheats
clients. An earlier mixed HotStuff run, before the last three changes and with a 6 s warm-up, had a p99 of 4,047 ms.

## What it still costs

- The first seconds of an attack. Liars that claim to be central are tried first, and each must fail once. Honest
  validators' batches waited up to about 3 s then.
- HotStuff with batches given only to leaders misses the bound of 1 s. Virtual time shows it too: 1,120 ms. The likely
  cause is that every leader holds batches that nobody else has, until the quarantine begins and whenever it lapses.
  [doubting-leaders.md](../decisions/doubting-leaders.md) has the causes that were found later.
- Evidence costs a message for each pair of validators, for each liar, at most every 30 s.

## Wrong guesses

- That the machine was too busy for 49 validators. An incremental build was to blame: with the release profile, the same
  run went from 213,761 unanswered transfers to a p99 of 335 ms.
- That 7 validators would do for measuring. Beside other work, a network with no liars showed a p99 of 1,278 ms.
- That dropping a slow leader after 1 s instead of 3 would shorten the worst waits. One run gave 1,180 ms before and
  1,565 ms after: more liars take their turn sooner. It stays because the second slow liar no longer leads for 12 s.
- One run of `flood-future` before these changes did not end within 90 s. Its logs were lost, and the cause is unknown.
