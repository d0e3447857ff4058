# A stream for the Python client

> Superseded by [Python as a binding of the Rust client](python-as-a-binding.md).

**Problem.** The client made one call for each payment and checked one certificate for each. It reached 775 payments a second with 64
threads. It always began at validator 0, and waited out a fixed 3 s when that validator froze. The same 3 s limit meant that a block
which took longer to arrive never arrived.

## One implementation

| Option | Verdict |
|---|---|
| Write the logic twice, blocking and for `asyncio` | Two sets of rules for failing over would drift apart. |
| Threads, with `asyncio` as a wrapper | Every answer crosses a thread, and that is the path which must be quick. |
| **`asyncio`, with the blocking `Client` as a wrapper** | Chosen. The blocking path pays for the crossing, and was limited by its threads anyway. |

At first each `Client` had a thread of its own. With a client for each of 64 threads, as the old page advised, that gave 260 payments a second
where the old code gave 400 to 550 on the same busy machine. One loop for the process and a cache of checked signatures gave about 900.

## grpclib in place of grpcio

A slow line and a frozen validator look the same until you can see bytes arrive, and grpcio shows only whole messages.

| Option | Verdict |
|---|---|
| grpcio, with a patience that doubles | It downloads a block several times before the patience fits, and the copies slow each other. |
| grpcio through a counting relay in the process | A client library would have to open a listening socket for each validator. |
| **grpclib** | Chosen. It is plain `asyncio`, so the client sees each arrival and knows when a message is half there. |

This has costs. `channel.py` uses several of grpclib's private names, so its version is pinned below 0.5. It does not use an HTTP proxy
from the environment. HTTP/2 is parsed in Python, which is cheap only because a message carries many payments. The tests' fake validators still use grpcio.

A liar can send bytes for ever. So bytes keep a request from other validators for half its timeout at most, and extend the timeout by five minutes at most.

## Where a payment's time goes

These are closed loops of 2,000 in flight, on four validators and a machine that was busy with other work. A signature alone took 21 to 29 µs there.

| Version | Processor time for each | Payments a second |
|---|---|---|
| A `Race` object for each payment, as in the Rust client | 132 to 187 µs, about 30 of them in the garbage collector | 5,300 to 7,500 |
| A race only after a failure or a delay, and paths hashed only until they meet a proved one | 80 to 109 µs | 8,900 to 12,500 |

The two changes were not timed apart. What remains is the signature, and the interpreter's cost of some fifty small calls. Only compiled code would remove that.

The Rust client sends each payment to its payer's member's validator. This client stays with one validator, because every further stream
costs a message and a certificate's decoding for each block.

## Failing over

We first put every overdue payment into a race. With 16 validators across regions at 5,000 a second, a freeze then filled the processor with timers
just when the client had a backlog, and the slowest payment took 1.5 to 3.5 s. Now a few payments race. Once one of them shows that the validator is at fault,
all that wait on it move at once. That gave 1.0 to 2.3 s there, where a normal payment takes 0.2 s and the stand-in may answer `busy` to the burst.
With no added delay it gives 240 to 400 ms. Freezing a validator that the client was not using cost up to 330 ms, so most of the larger figures is the network's.
