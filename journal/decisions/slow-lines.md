# Slow lines

**The problem.** Every timeout assumed that bytes cost no time. On a slow line an answer outlasted its timeout, was asked for again, and the copy
slowed the next answer. Longer timeouts would have slowed every failover, and would still fail on some line.

## Clients

A client now notes when bytes last came on each connection. A validator that has begun to send may pause for as long as it has been sending, from 1 to 5 s.
Long messages have their own connection, because on a shared one a validator could hide a withheld answer behind other answers. Single payments get no such excuse,
since a copy is cheap and a liar must not delay them. A client cannot see its own bytes arrive, so the validator answers a slow upload with empty messages.

It costs a second connection for a client that reads blocks or sends files. A liar that trickles bytes holds a long read for 30 s, and a survey of the validators as long.
A validator that freezes in the middle of a long message is left after 1 to 5 s.

Our first least pause was 250 ms, and one file in four still went twice. A statement also threw away what was in flight at the end of each page, 40% more bytes, until it kept its stream.

| 20,000 transfers at 0.5 Mbit/s, one run each | 0.4.0 | Now | Received on a fast line |
|---|---|---|---|
| `credits` | nothing in 100 s; 6.3 MB | 14 s; 0.86 MB | 0.86 MB |
| `statement` | fails after 70 s; 4.4 MB | 35 s; 2.1 MB | 2.2 MB |
| `submit` | not done in 100 s; 5.4 MB | 19 s; 0.87 MB | 0.87 MB |

## Validators

The engine sees whole frames only, and 48 peers that share a line finish their frames late and together. Telling it of partial frames would have let a liar
trickle. So a validator with a backlog measures what arrives, keeps half a second's worth on its way, and gives each request three times the line's time. A validator
with no backlog behaves as before.

Two guesses were wrong. Lowering the estimate during silence let silent peers stretch their own patience without end, so silence is no sample. And we gave a snapshot more
time once more peers than can lie had offered it, which never happens, because validators take snapshots in four groups. A download now earns time by the byte, and keeps it.

| 5.7 MB behind, one run each | 0.4.0 | Now |
|---|---|---|
| 1 Gbit/s | 0.54 s; 6.0 MB | 0.58 s; 6.0 MB |
| 12 Mbit/s | 58 s; 86 MB | 4.4 s; 6.0 MB |
| 4 Mbit/s, 3 peers; 12 peers | | 12.5 s; 6.1 MB, and 13.6 s; 6.6 MB |
| 1 Mbit/s | | 53 s; 6.5 MB |

A snapshot of 9 MB and the 18 MB after it took 57 s and 28 MB at 4 Mbit/s. The lines were token buckets between network namespaces, with no added delay.
The cost is that a silent peer holds up a laggard's first requests for about 4 s.

## A batch with one honest holder

A large batch was asked of one signer at a time, to spare the line, and 16 silent signers cost 8.7 s in the simulator. It is now asked of three and then nine at once, but only while
nothing else arrives, so an overloaded network gets no more copies. The same case takes 2.2 s.
