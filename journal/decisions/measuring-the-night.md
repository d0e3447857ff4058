# How `bench` sends and checks the night

## The problem

The night is 100,000 writes and 200,000 reads a second on 300 million accounts, for up to 30 minutes, from five machines. `bench` could not send it.
Its model held 24 bytes for every account, which is 7.2 GB, and it never forgot a hold. It checked only the height of a read, which is enough for a
proved answer and not for one taken on trust. It also could not say what it cost itself.

All figures here are from a 32-core machine that other work had loaded to between 50 and 110. Processor times are therefore high, and waits mean little.

## What a write is

Half of the payments are a hold and its acceptance, so 100,000 could count payments or signatures. We count signed submissions, which makes 66,667 payments.
`--rate 150000` gives the other reading.

| Who sends an acceptance, when machines share a run | Why not, or what it costs |
|---|---|
| The payer's machine, to the payee's validator anywhere | Not built. A third of the writes could then include an ocean that no member crosses. |
| The payee's machine, a fixed time after the hold | Not built. The payment's whole time would be that constant, and a late hold would make its acceptance fail. |
| The payee is drawn among the same machine's members | Chosen. Every member keeps its share of the writes, and no validator cares where a payee is. But the whole time lacks the message from bank to bank, and acceptances wait for their holds, so they are not open loop. |

## Answers that are taken on trust

A status is asked only for a payment whose receipt has been checked, so it is judged at once. The cost is that no read gets "not found", which is the dear answer to prove.

A balance is kept, in 32 bytes, until the replay reaches its height. Half an hour of them would be 2.3 GB on a busy machine, so a long run replays as it goes.
A late answer could then be for a height that the replay has passed. We could have kept undo records. Instead the replay waits: no right answer is older than the newest receipt
before its read, so the replay goes no further than that height of the oldest read under way.

| Planted | Result |
|---|---|
| A relay changes one bit of the balance of accounts that no payment has touched | Caught by the replay. This is a test on real processes. |
| The read calls return "not found", and a height that does not exist | 747,765 wrong answers reported, in a trial that was not kept |
| A balance of the block before or after; a wrong held amount, index, height or outcome; a shed submission in a block | Each caught, in unit tests |

## Accounts

| Option | Memory at 300 million |
|---|---|
| A list of all, as before | 7.2 GB |
| Four bytes of difference for each | 1.2 GB, flat. Not built. |
| Only those that have changed | Chosen. By arithmetic, half an hour changes about 27 million, which take 0.4 to 0.9 GB. |

A run of 40,000 writes a second on 300 million accounts stayed between 2.1 and 2.9 GB from its first minute to its fourth. That includes 0.5 GB signed ahead, and the holds and ids of
90 s. It then ended unchecked, because the shared disk was full, to which its unpruned validator had added much. A run of 600,000 writes on the same size was checked to its end.

Half an hour at 3,000 writes and 500 reads a second, on one pruning validator with 2 million accounts, had no wrong answer among 5.4 million writes. Its saved file took 5.8 MB.
Memory was not quite flat: it rose from 800 MB in the sixth minute to 887 MB in the 26th. That matches the two hashes kept for each block, since a lone validator made 1.1 million blocks.
At 80 blocks a second they would come to about 20 MB, so we left them.

## Threads: a wrong guess

We expected one thread for each client, with no waking between threads, to halve the cost of a write. It gained nothing. For 100,000 reference transfers, taken in turn,
the shared runtime used 3.5, 3.0 and 3.3 s of processor time, and separate lanes 3.1, 2.9 and 3.3 s. A profile is flat, and mostly in the client library.

Lanes cannot take over each other's work, and on saturated cores that showed. Beside four validators, two lanes sent 131 to 404 ms late at the p99, and the old four threads 17 to 78 ms.
Beside one validator it was 5 to 12 ms against 7 to 12. So a lane now gets 8,000 submissions a second, and not 12,000. We kept lanes because a flood of reads cannot delay the
timing of writes, and because each part's processor time can be read off its threads.

| At 50,000 of the night's writes a second, on four shared cores | µs |
|---|---|
| Signing | 11 |
| Sending, and checking the receipt | 21 |
| The check, of which the serial replay is 1.5 | 3.2 |
| A read, with the library's call replaced by a timer | 3.7 |
| A read through the library, one call each and not yet batched | 67 to 160 |

So 60,000 writes take about 2.1 cores. The replay would become the limit near 650,000 writes a second, so we left it serial. Whether eight quiet cores keep the schedule at the full rate has not been measured.

## Overload: what failed first

The first version sent the surplus through the library, with its retries. Offered 250,000 a second for 8 s, against a capacity near 30,000, `bench` grew to 9 GB, sent 3.4 s late, and took 61 µs a write.
The waits never became normal again, and could not have: the surplus was still queued in the client.

Each write of an overload is now offered once. The same run took 1.1 GB, sent 68 ms late, and took 15 µs a write. It really offered 183,000 a second, and the waits were normal 2.6 s later.
An acceptance is sent only if its hold got in, so `--plain` comes closer to the wanted factor. `--step` still tests the retries.

## Size

The harness and the command went from 3680 lines to 5612, with their unit tests. The scripts for separate machines have 711.
