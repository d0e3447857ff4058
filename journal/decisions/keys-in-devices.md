# Keys in devices, and the access log

**Problem.** The keys that control a member's money were files of hexadecimal digits, which a bank's rules do not allow. Operators could also see neither who called
their validator nor what it refused.

## Where the seam is

| Option | Verdict |
|---|---|
| Make `SecretKey` an enum in `crypto` | No. Every vote's signature would become fallible, and the consensus crates would load libraries. |
| A second option beside each `--key` | No. It would repeat in every command, the adapter and Python. |
| A `Signer` in the client, and key files that may hold a URI | Chosen. No command gained an option. |

`Keys` got an asynchronous method beside the blocking one, with a default. Offline commands, Python's `sign` and the adapter's signing thread have no runtime to await in.

## A device that hangs

A PKCS#11 call cannot be cancelled. With `spawn_blocking` and a timeout, each payment would leave one more stuck thread. So each token has one thread that calls and one that
watches the clock. The timeout is for a call and not for the queue, so a slow device can work through a long list, and while a call is overdue the others fail at once.
The tests hang a real SoftHSM by holding its file locks.

The cost is that a token signs one submission at a time, even if it could run many sessions. Sessions are left open at exit, because closing one on its thread would race with the
library's destructors. SoftHSM never locks a PIN, so the refusals for a locked PIN and for a last try have not met a device that reports them.

## The access log

A line for each payment would be 100,000 lines and about 25 MB a second at the peak (by arithmetic). Sampling would lose the one odd call that an auditor looks for. So calls are summed
by client, call and outcome for ten seconds, and a stream takes the lock once for each run of like answers in a message. The price is that the log has no order or exact times within those
seconds, and names no accounts. Payers and readers have a table each, because the readers' thread has a low priority and must hold no lock that payments need.

In one run on four shared cores, a lone validator was offered 100,000 transfers a second and gave 94,000 receipts a second. The log had 13 lines, and its counts came to exactly
the 1,003,138 submissions that were sent. The log's functions, with the whole of the stream's `flush`, had 13 of the validator's 24,600 samples in `perf`, or 0.05%.

The dashboard's queries are tested on Prometheus. Its layout has not been opened in Grafana.
