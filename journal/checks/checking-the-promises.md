# Checking the promises from outside

## The problem

The client checks every proof and asks another validator when one fails, so a run that trusts the client cannot see an
honest validator give a stale or a wrong answer. The check has to be made by something that the system's own mistakes do
not reach.

## Options

| Option | Verdict |
|---|---|
| A general linearizability search over the history | Not built. A full-size drill has a million calls, and the chain already names the order. |
| Judge answers as they arrive | Not built. A failure could not be looked at again, and the checker could not be tested on a doctored record. |
| Record first, then check against the chain | Chosen. Real-time order becomes one comparison for each call, with the highest block shown before it began. |

Probes call validators bare, beside the load that goes through the client. The checker has its own hashes, quorums and
ledger rules, and `ed25519-zebra` for signatures.

**Cost.** The record and the chain are held in memory. State roots are compared, and not recomputed. The checker shares
the Borsh types, so a field missing from a signed type would escape it; the Python client's vectors cover that.

## What it found

No run broke a promise of safety. These broke limits on time, with 49 validators on one 32-core machine, 20,000
transfers/s and `wan5.toml`. Each figure is one run, and other work shared the machine.

| Drill | Seen | Cause | After the change |
|---|---|---|---|
| 17 killed for 5 s | The chain resumed at 20,000 to 40,000 transfers/s, but the client took in about 3,000 receipts/s, and 63,227 of 594,047 got none | Judged from the code: every stream queued for an async lock, behind the timers of 150,000 waiting requests. The lock and the needless timers were changed together. | All 864,935 got one |
| The leader frozen | Slowest transfer 2,007 ms, against 2,000 | The failure stretched the client's patience just as the leader's own member was waiting on it | 1,890 ms |
| 24 frozen under `raft` | Steady p99 1,006 ms, against 1,000 | The same, and 24 validators catching up at once | 772 ms |
| 16 down through six switches | The slowest voted again after 10.2 s, against 10 | The machine was 98% busy, and a laggard's verifier ran 0.6 s of every 3 s. A quarter of a laggard's time was rescanning and sorting queues. | 11.8 s, after a longer absence: not cured |

When the machine's disk really filled, some validators aborted instead of exiting with their error: the log was on that
disk, and `eprintln!` panics. The `full-disk` fault had left room for the log, and so had missed it.

## Wrong guesses

- We took slow catch-up to be round trips, since each epoch took about a second. Per-thread times showed the processor.
- Three frozen validators died together, with no word in their logs. The shell that had started the drill in the
  background had ended, and a stopped `sleep` started that way died of `SIGHUP` too. Records now hold the signal.
- The stall's collapse did not show with 4 validators at the same rate. It takes many streams.
