# A long message looked like a slow validator

On a line of 500 kbit/s, a client that sent 600 payments at once could send them up to four times. The bug had an expected failure with five rounds, which passed once.
That did not mean that the bug had gone: it showed in 33 of 90 rounds, so five rounds miss it about one time in ten.

## The cause

The client put all that its credit allowed into one message, which is 64 KiB at first. That takes a second on this line, and a validator answers nothing of a message until it has all of it.
Meanwhile the oldest payment became overdue, and its short copy reached a rival over another connection. A rival's receipt, with none from the first validator, is the sign of a validator that passes payments over. So all of them moved, and the same could happen at the next validator.

Python's own client had [met this before](../checks/the-fourteenth-check.md), and closed its messages at 16 KiB. That rule was lost when it became a wrapper of the Rust client.

## The fix

A message now holds 4 KiB at most, or one longer submission. That is 65 ms on this line, and the client looks for a receipt within at least 250 ms.

| Messages of up to | Rounds with copies | Bytes sent for each byte of the submissions | A round's time |
|---|---|---|---|
| 256 KiB | 33 of 90 | 1.04 to 4.07 | 2.0 to 9.6 s |
| 4 KiB | 0 of 60 | 1.04 to 1.07 | 1.9 to 2.5 s |

We did not try other sizes. The other idea was to give no verdict while the stream's own bytes are still leaving, but a client cannot see the queues beyond its socket.

## What it costs

A message holds about 30 single payments, and the validator takes its door's lock for each message. Messages that are ready together share their packets. We have not measured the processor time under heavy load.
The simulator's clients still use messages of 256 KiB.

## What remains

The test then failed once in a whole run of CI, beside the slow simulations, with 1.85 bytes sent for each byte of the submissions. It also failed in five of eleven runs on a quiet machine, with about the same figure. We have not traced that, nor why the 60 rounds above did not show it.
So the bug is rarer, and still open. Its test has the same limits, and is an expected failure again, though not a strict one.
