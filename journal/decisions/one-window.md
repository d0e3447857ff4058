# One window, and junk

> Superseded in part by [A returning key shut honest validators out](../bugs/a-returning-key-shut-honest-validators-out.md): junk is no longer rationed.

> Superseded in part by [Credit, and a window that stays](credit-and-a-window-that-stays.md).

**Problem.** Release 0.3.0 limited intake by four rules: a share, an age, a window that applied while the network looked crowded, and a
rate for files in the gateway. Nine liars could make the network look crowded. A leader always filled 10 MiB, so in an overload every
transfer queued behind seconds of work. A key that owned nothing could have its submissions stored by everyone.

## The window

| Option | Verdict |
|---|---|
| A fixed, small window | Not built. The busiest member needs most of its share in a burst |
| What committed in the last commit time or two, always (399fbd8) | Built. A burst or a file starts slowly |
| The same once batches queue, and two seconds' worth until then (5b65155) | **Chosen** |
| Propose large batches only once a quorum holds them | Not built. It adds a heartbeat to the busiest member's every batch at high rates, and lets a file's small last part overtake the rest |

Real processes under `pbft` on `wan5.toml`, with data in memory, on a machine with a load average near 30. One run each, and repeats of the
tenfold burst differed by more than these columns do (225 to 571 ms for 0.3.0, and 340 to 459 for the chosen). Times are in ms.

| | 0.3.0 | Always narrow | Chosen |
|---|---|---|---|
| 10 validators, 5,000/s: p99 | 191 | 197 | 201 |
| With `--burst 10` | 225 | 370 | 340 |
| A file of 150,000 lines: its time; the others' p99 | 657; 233 | 1,188; 194 | 670; 246 |
| 5 validators, 20,000/s, `--burst 10`: p99 | 545 | | 466 |
| `--burst 4 --dominant-member 0.8` | 281 | | 234 |
| The file | 464; 208 | | 445; 220 |
| 1,000,000/s, 100 to a signature | 206 | | 224 |

So only the file's time clearly separates the two windows. The choice for bursts rests on arithmetic: a tenfold burst at 20,000/s is 6 MB,
and the narrow window starts at 2. The narrow one spares the others more during a file.

With four validators on four shared cores and 600,000/s offered, 65,000/s committed, and the slowest transfer of the other load took 0.7 to
1.2 s in each second of the flood. Release 0.3.0 was not run beside it, and the share of capacity was not measured.

Origins take turns by self-clocked fair queuing, in the checker as well as in proposals. Taking the smallest backlog afresh for each proposal
would have let a stream of small batches keep a large one out for ever.

## Junk

The door tests each key's authority against the newest executed state. That state may lag, and a payer whose account was just opened through
another validator must not be told that it has none. So a suspect waits for a fresh state, as a read does, and is then refused, given its first
receipt, or let in. Letting a small ration of suspects through would have been simpler, but a flood would use up the ration.

A validator is charged for junk only if it gave this validator the batch itself, since a leader can name any origin. A member can still fill
blocks with repeats, early submissions or valid transfers of nothing; the ledger's shares and pruning bound those.

## The gateway's path

At 10,000/s among five validators, a batch spent 0.8 to 1.0 ms from its first submission's arrival to the engine, the batch interval included.
A profile showed mostly the waking of threads, and no other wait. The intake woke twice for each batch, and now wakes once. That gain was not measured.

## Room for proposals

A follower needs room for its own proposer's word, for what quorums of everyone can back (under twice that), and now for one panel's chain.
That is four parts where there were three. Raising the sum to 64 MiB would not fit 199 validators in the default cap, so a part shrank from 16
to 12 MiB, which still exceeds a leader's pipeline.
