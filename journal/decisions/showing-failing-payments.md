# Showing failing payments, and behaving as a server

## The problem

In a trial of release 0.8.0, one bank ran dry and had 21 payments refused, and 6,409 payments to a paused adapter expired. Every status stayed green. The adapter had no metrics, its log had 13 lines, and validators counted refused payments with settled ones.

## The choices

| Question | Option | Verdict |
|---|---|---|
| Where to count outcomes | In the answers to requests | A hold expires when no request waits, and every repeat would count again. |
| | In the blocks that the index reads | Chosen. Requests have a counter of their own, for what never reaches the chain. A standby counts the same payments, so the rules leave it out. |
| The counterparty of an account that was opened later, and is not in the directory | Read its member | It would double the reads of a bank with millions of payees. It counts as `other`. |
| Where to serve metrics | The main port | Other banks reach that, and the metrics show balances. |
| A first burst of failures | `increase` | It gives 0 for a series that appears with the value 21, which is exactly the trial's case. So a series that is new counts whole. Validators start their usual causes at zero. |
| A balance that cannot be read | Keep the last | It would pass for a safe one. The series goes, and an alert says so. |
| Who sent a payment | Sum it up, as validators do | That does not answer the question. Each payment is logged before it is sent, whether or not its caller still waits. Lines are dropped, and counted, if standard error stalls. |

## What it costs

`adapter_speed --rate 10000 --seconds 5 --accounts 40000` gave these microseconds of the adapter's processor time for each payment, in alternating runs on a shared machine. The median wait was 17 to 18.5 ms in all.

| Build | With the log | With `--quiet` |
|---|---|---|
| Release, before any of this | | 268, 259, 256 |
| Release, with metrics and a line for each payment | 310, 308, 302 | 270, 261, 259 |
| Development, where the payments of a commit share a line | 317, 316, 314 | 304, 307, 301 |

So the metrics cost about 1%. We had guessed 5 µs for a line of the log, and it took 40 to 47. Sharing lines brought that down to 9 to 13. The last design was not timed in a release build, or at 20,000 a second.

## Faults that other servers have shipped

| Fault | Mend |
|---|---|
| `SIGTERM` cut off requests that had paid. | Every open request gets an answer. One wrapper around all routes ends those that wait too long, so no route knows of the stop. |
| A pool of connections took the database's files. | Connections get what the limit leaves. Strangers keep a quarter of it, since other banks' adapters are among them. |
| A refused body ended in a reset, which destroyed the answer. | The server reads on after its last word. That covers every early refusal, and not only 413. |
| 25 cancelled requests closed an HTTP/2 connection. | The gateway's limits are now shared. |
| A certificate expired unnoticed. | Its files are read every second, and readiness depends on it. |
| Process 1 ignored `SIGTERM`. | Every command has handlers there, unless it sets its own. |

The crate `server` has what is the same in all servers. The two loops that accept connections stay apart: the gateway's knows clients by their certificates and moves connections between threads, and the adapter's knows them by tokens.
