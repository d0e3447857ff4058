# What a client can make a validator hold or do

## The problem

A receipt is about four times the size of its submission, and a client need not read it. A retry costs the client
nothing and the validator a read from disk. Neither may grow a queue or slow settlement.

## Unread answers

Three ways were weighed on paper; only the last was built.

| Option | Why not, or why |
|---|---|
| Encode answers at the commit and count them then | One large commit can pass the limit at once, and the only remedy left is to cut off a healthy client |
| Keep the commit's trees and encode as the client reads | One unread answer pins a whole execution, other members' entries included |
| Set aside 384 bytes for the answer when the submission arrives | A hard bound, and `busy` comes before any signature is checked |

The cost is that the room counts for the whole wait: 24 MiB is about 48,000 single transfers in flight at one validator.
The first figure, 12 MiB, was doubled for this. A stream is not read while its answers wait. A client that sent 20,000
submissions a second and read nothing held 551 KB until it was cut off after 10 s.

## Retries and storms

A retry is ordered like any submission, so the gateway needs no table of ids. Its first receipt is rebuilt from disk on
one of two threads, which sort their jobs by height so that they share reads.

Measured with 4 validators on a 32-core machine that was busy with other work (load average over 30), one run each:
`bench --rate 20000 --seconds 5`, with a storm aimed at validator 0 for 7 s.

| Storm | Answered | Transfers' p99 | Processor time of the thread that takes it |
|---|---|---|---|
| None | | 9.0 ms | |
| 200 callers of `GetStatus` in a loop | 3,523 | 8.1 ms | 1.26 s, against 0.69 s |
| 20,000 bad signatures a second | all | 10.4 ms | 5.01 s, against 0.90 s |
| 20,000 retries a second | all | 9.9 ms | 5.98 s |
| 20,000 expired submissions a second | 6,811; the rest `busy` | 11.1 ms | 6.98 s |

We guessed that shared reads would keep the retry threads cheap. They did not: a thread that keeps up has nothing to share,
and each took a whole core, of the four that a validator is meant to have. They now rest for as long as they work. The
same two storms then took 2.94 s, with all answered, and 3.43 s, with 8,208 answered.

Reads past their rate are delayed before they are refused. A refusal costs nearly as much as a status, and a caller in a
loop would only ask again sooner.

## Rate

On the same machine, `bench --rate 300000 --spread` got 300,080 receipts a second with a p99 of 72 ms. In those 6 s
validator 0 spent 3.23 s checking its clients' signatures and 1.40 s on gRPC and answers. A later run without `--spread`
got 167,574 a second with a p99 of 3.4 s. Neither of those threads was saturated on validator 0; the cause was not found.
