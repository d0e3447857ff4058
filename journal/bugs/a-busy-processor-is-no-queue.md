# A busy processor is no queue

**Problem.** The drills `small/panel-loss`, `pbft-loss`, `hotstuff-loss` and `raft-loss` (seeds 906179347, 3128975797,
594619743 and 4049943084) broke `progress` on a machine of 32 cores with a load of 140 to 190. No answer was wrong.

**Cause.** A link took any 100 ms in which every round trip was 50 ms too long for a queue on the line. A busy processor
gave that in 4% of the rounds. Each cut divided the rate by up to four, which takes 2.8 s to grow back, so the cuts
added up. Then a second fault closed the trap. A link saves only 4 ms of its rate, so a thread that runs every 50 ms sent a
twelfth of it, and the next cut went below that.

No cut was for loss. These drills probably showed it first because their packets are of 1,460 bytes, where loopback allows
32 KiB, so that more rounds have enough datagrams to be judged. Real networks have such packets with or without loss.

## Three changes

1. **Waits in sockets are taken off the round trip.** The kernel already stamped each datagram. A receipt has four more
   bytes for the receiver's wait. Resends still go by the whole round trip, or a slow reader would get everything twice.
2. **A link far below its rate needs more proof.** If the rate is *n* times what gets through, up to 5, the queue must be
   *n* times as long for *n* rounds. The rate then falls below what got through in one step, where it took up to five.
3. **A late turn makes up for lost time** while frames wait, by no more than a link at full rate sends at once.

In virtual time, from the tests in `transport/src/flow/tests.rs`. The first three rows give the slowest batch of a stream
of 360 KB/s that leaps tenfold in every fifth spell.

| | Before | Without 1 | Without 2 | Without 3 | All three |
|---|---|---|---|---|---|
| Both ends wait up to 100 ms for each turn, 70% of the time | 12.9 s | 285 ms | 285 ms | 285 ms | 285 ms |
| Datagrams lie up to 200 ms in the sockets | 39.6 s | 38.7 s | 275 ms | 275 ms | 275 ms |
| The line is 50 ms slower each way, 70% of the time | 22.8 s | 125 ms | 22.8 s | 125 ms | 125 ms |
| 2.1 MB/s into a line of 1 MB/s with a queue of 5 s: the slowest piece at first | 2.9 s | 1.6 s | 2.9 s | 1.6 s | 1.6 s |
| The same with turns up to 30 ms apart: the share of the line used | 66% | 90% | 91% | 66% | 91% |

With real processes: `small/pbft-loss` with its seed, confined to four cores beside four spinning processes. Each row is one
run of a build that logged each judgement. Other work shared those cores, so the cuts compare better than the waits.

| Build | Cuts | Rounds | p99 | Broke |
|---|---|---|---|---|
| Before | 4,419 | 110,818 | 28.6 s | `progress`, `recovery` |
| Before, with no cuts for delay at all | 0 | 42,079 | 2.1 s | |
| Change 2 | 169 | 112,505 | 3.3 s | `recovery` |
| Changes 1 and 3 | 5,108 | 63,902 | 12.0 s | `progress` |
| All three | 0 | 31,734 | 4.8 s | |

## A fourth change

With two drills at once on eight shared cores, `small/raft-loss` still made about 100 cuts. Threads ran so seldom that the emulated line
was over 250 ms late for seconds, while whole round trips took up to 2.3 s. So a queue on the line now counts only if it adds more than
the sockets do. In virtual time, with 300 ms more on the line and 700 ms in the sockets, the slowest batch took 575 ms and not 56.8 s.

`pbft-loss` and `panel-loss` broke `progress` in that trial too, with no cut at all. Validators that get too little processor time
for their load fall behind whatever the links do.

## Bursts

A link starts at its highest rate and idleness does not lower it, so only false cuts made its pace hold up a burst. But the
thread's own slice did. Heavy datagrams had 300 µs in each turn, however long the rest of the turn took, so a validator could send
less the busier it was. They now get as long as the rest took, up to 5 ms. That replaces the longer slice of large networks.

This is `examples/bursts.rs` on loopback, changed to use packets of 1,460 bytes and to spin for 2 ms in each of the sender's turns.
One validator sent 24,000 batches of 1,300 bytes a second to 12 others. The builds ran in turn, beside other work.

| One receiver's delay, p50 / p99 in ms | | | |
|---|---|---|---|
| 300 µs | 2.3 / 23.1 | 1.7 / 17.2 | 2.0 / 25.2 |
| As long as the rest | 0.4 / 5.9 | 0.3 / 4.4 | 0.3 / 2.7 |

Whole networks gave mixed results. These are 16 validators under `bench --burst 10`, in turn, on a machine whose load was over 100.
Neither separate machines nor more than 64 validators were tried.

| p99, s | 300 µs | As long as the rest |
|---|---|---|
| `--rate 6000` | 4.7, 3.6, 3.6, 1.4 | 2.6, 1.5, 1.4, 0.7 |
| `--rate 12000`, far beyond what that machine could do | 7.1, 7.9, 5.5 | 10.2, 10.4, 6.3 |

A profile of that example, with seven validators that each sent and received 9,000 datagrams a second, showed nothing to cut. The kernel
took 64% and the cipher 8%, and no function of the transport reached 1%.

## The four drills again

Every run of a plain build, with the seeds above, beside other work that gave the machine a load of 30 to 135. *Confined* means four
cores, shared with four spinning processes and that other work. Each cell is the p99 in s, and any promise that was broken.

| Build | | `panel` | `pbft` | `hotstuff` | `raft` |
|---|---|---|---|---|---|
| Three changes | As written | 1.9 | 0.8 | 0.6 | 0.7 |
| | Confined | 2.6 | 1.5 | 2.5 | 3.8 |
| And the longer slice | As written | 0.8 | 0.7 | 0.7 | 1.3 |
| | Confined, and the first three beside the runs with bursts | 12.3, `progress` | 12.3, `progress` | 6.8 | 5.6, `progress` |
| And the fourth change | As written | 1.1 | 0.7 | 0.5 | 0.6 |
| | Confined | 2.6 | 1.9 | 0.8 | 1.6, `recovery`, `complete` |

The slice did not cause those breaches of `progress`. With both slices side by side on the same cores, both broke it.

In the last run, the wiped validator replayed about 38 blocks a second while the chain grew by 41, and stood still
for up to 6 s at a time. It voted after 77 s, once the load had ended. The cause was [not in the links](../decisions/catching-up.md#a-search-for-each-fetched-batch).

## Wrong guesses

- **That a busy processor always leaves some round trips short.** A thread that cannot keep up has a standing queue in its
  sockets, here of up to 1.7 s. Only the kernel's stamps tell that from the line's.
- **That the stamps would be enough.** The emulated network runs on the sender's thread, so its lateness is on the line, as
  a busy tunnel's or hypervisor's would be.
- **That waiting longer for proof was all that change 2 needed.** With a second's wait and the old small steps, a real
  queue grew to 5 s.

## What it costs

- A link far below its rate does not give way to a queue of under 250 ms unless that also loses over 12% of its datagrams.
- A receiver that cannot keep up slows its peers only once its socket overflows.
- Systems other than Linux have no stamps, and so only changes 2 and 3.
- With turns up to 100 ms apart and a real queue of 5 s, signals waited up to 1.5 s. They waited 0.25 s before, when the link
  used 5% of the line. It now uses 86%.
