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

## Short messages were not enough

The test still failed in 5 of 11 runs on a quiet machine, with 1.85 bytes sent for each byte of the submissions. A trace of the dispatcher showed why.
Messages that are ready together share an HTTP/2 frame of 16 KiB, and a validator reads nothing of a frame until it has all of it. So receipts came in lumps, about 270 ms apart.
In the failing round, the first payment had gone alone, and its receipt after 72 ms had cut the client's patience to 250 ms. A copy then won at a rival, and the next lump came just too late to clear the validator.

Shorter frames would not help, since TLS has records of the same size, and a slower line would bring the bug back.
But a validator already sends an empty message after each 100 ms in which bytes arrive and make no whole message. The dispatcher took that only for a sign of life. It now counts it as work, like a receipt, if at least 4 KiB are unanswered.
A liar can send such messages too. That gains it no more than answering now and then, which the dispatcher's other rules bound, and a test holds it to the same 6 s.

The dispatcher's model now has a line with frames. These are the copies that it sent, over commit times from 10 to 450 ms:

| Line, and payments at once | Before | After |
|---|---|---|
| 125 kbit/s, 150 | up to 452 or more | under 20 |
| 250 kbit/s, 500 | 3 to 920 | 3 to 7 |
| 500 kbit/s, 6,000 | 8 to 692 | 8 to 692 |

The Python test has its old limits, and is an ordinary one again. It passed 36 of 36 runs. Just before the fix it had failed 1 of 15 on the same crowded machine, so those passes alone prove little, and the seeded test carries the proof.

## What remains

A queue that takes the line more than about 3 s looks like a liar that reads slowly, and the bound on liars makes the client leave it. What it has already handed to its socket is then sent again.
A cure would keep little on the line, which needs the validator to say how much has arrived. We did not build that. The dispatcher has an expected failure for it.
