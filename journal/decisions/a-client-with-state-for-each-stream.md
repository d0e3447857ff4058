# A client with state for each stream

## The problem

In release 0.8.0 each payment ran its own race, with its own timers, and decided alone when to send a copy. Three controllers held those races back: places, retry tokens and hedge tokens. A fourth paced the reads.

- Each took another's throttling for a smaller network, so [a pause left the client throttled](../bugs/a-client-that-stays-throttled.md).
- The places were one queue for all validators. Among liars on 49 machines, light members waited 5 s if they shared a client with a busy one, and about 0.4 s if they did not.
- With the throttles off, a troubled network received as many bytes as a calm one and committed under half as much. Copies were the likely cause.
- A client that paused for 0.2 s in each second refused 65% of its reads.
- An open payment of 213 bytes held 6 to 9 KB.

## The choice

The crate `dispatch` decides for whole streams, without I/O. The simulator runs it too. Its rules are at the top of `lib.rs` and `inquiry.rs`.

| Choice | Instead of | Why |
|---|---|---|
| A queue for each *preferred* validator, which points at its stand-in | A queue for each stream | Moving a backlog changes one field. In an outage, a queue for each stream would move 200,000 entries 49 times a second. A stand-in's own member also gets its turn. |
| A test copies the **oldest** submission | A new one | A validator with a backlog answers its oldest next, and so wins. A new one would always be quicker at an idle rival. |
| Only checked receipts are evidence | The height that a stream reports | A liar chooses that height. |
| A backlog that does not get younger for 2 s loses its *unsent* part | Only the test | A liar can answer each tested submission as soon as the rival has ordered it, or give credit for one at a time. Moving what is unsent copies nothing. |
| What was sent must then be cleared at a rate that ends within 4 s | A fixed second | On paper, a client that is short of processor time would have had its whole backlog copied. |
| The normal wait falls quickly, and rises over 2 s | The mean of 256 waits | At 40,000 a second that mean forgets in 6 ms, so one stall stretched the patience to 3 s. |
| One timer every 10 ms while anything is open | Exact timers | It also shows when the process itself has not run. |
| A receipt's path is hashed only where it differs from the last one's | Hashing in lanes | It is a comparison of 64 bytes for each level, and cannot change a result. |

A refusal still needs witnesses, so it goes back to the race, which is unchanged in all that an answer proves. The parts of files stay with the race too, since their timeouts follow the bytes on a slow line.
So the retry and hedge tokens remain for those and for reads. Files' streams ask for no credit, because its pulses would pass for a long answer that is still arriving.

Reads have no pace. Each kind has 16 requests in flight for each preferred validator, and a request that must wait fills up to 1,000 items.
[The pace](a-pace-for-reads.md) was once preferred to a window, for fear that a frozen validator would fill it. The window therefore counts requests and not attempts, so their copies need no room.

## What it gave

Each figure is one run among four validators, on a machine that was shared and very busy. The old client is that of the day's start, and both had the same validators.

| | Old client | New client |
|---|---|---|
| Round trips of 300 ms, 20,000 a second, and validators without credit: the median wait 8 to 10 s after a pause of 3 s, in ms | 4,022 | 614, as before the pause. It was normal after 5 s. |
| The same with validators that give credit, in unoptimised builds | | Normal after 6 s, with 25 copies and no refusal |
| Reads that fail while the client pauses for 0.2 s in each second | 65%, in an earlier run | None |
| Growth for each open payment while the validators pause, in bytes | 6,000 to 9,000, in earlier runs | 489 |
| `bench`'s µs for a write at 30,000 a second, on `wan5.toml`; with no distances | 23.5; 22.8 | 19.2; 17.4 |
| Its µs for a read | 15.3; 16.3 | 15.1; 16.9 |
| Python's payments a second, and proved balances, against release 0.8.0 with 2,000 in flight | 23,700; 29,700 | 32,300; 71,000 |

The 489 bytes are net of the signed submissions that `bench` frees meanwhile, and of memory that it held already. By the sizes of its parts, an open payment takes about 1,000 besides its caller's task.
Among 16 liars on 49 machines, the clients sent 32,000 and 16,000 copies where they copied most. Most followed a validator's silence.

**The processor time has barely moved,** against targets of 6 and 2 µs. The profile is flat, and no function has over 5% of a write. Its top entries are the first touches of memory that has gone cold during the wait: the caller's task,
the submission, its entry and its channel. We infer that a future for each call cannot get much below this, and that the next step is a call for many submissions or reads at once. A fifth of a read is the checking of certificates and proofs of freshness.

Python signs with a key in memory only when the bytes are needed, which is mostly on the runtime's threads. An event loop's calls start together, which took a read's processor time from 47 to 33 µs.
The interpreter's thread is still the limit. With 4,000 or 6,000 in flight, it made only 25,000 to 28,000 payments a second.

## What failed

- **A window that only receipts widen throttles a validator of 0.8.0.** After `busy`, we first allowed only what the validator held, and doubled that with each round of receipts.
  With round trips of 300 ms and 20,000 a second, the median wait rose to 14 s without any fault. That release widens its own window only while it is offered more, and lets a stream that it has refused queue little.
  Our bursts came once for each commit, and were mostly refused. The window now also widens by 3 MB a second. The script for throttled clients had passed all the same, since it compares the waits after a pause with those before it.
- Any receipt at first ended a validator's rest. One that refused everything as `behind`, while it still answered older submissions, got 53,000 attempts in the model's 10 s.
- Holds that wait for the clocks get `busy` too. Taken for a lack of room, they would have kept every transfer behind them, so that refusal now pauses only its own submission.
- Reads at first merged only once every turn was taken. A burst is queued before its first request runs, so 40,000 reads made 159 requests where about 55 would do.

## What it costs

- A liar that answers just enough can hold a payment for up to 6 s beyond the patience, where the old client copied after about 2 s. The bound on liars' delay concerns honest validators, and is unchanged.
- In a lasting overload, a route changes its stand-in about every 2 s. It copies nothing by that.
- Nothing fits the reads to a narrow line any more. A flood can have some megabytes in flight, and payments on that line wait behind them. On lines of 2 Mbit/s their p99 rose from 21 to 963 ms, and the pace had not prevented such a rise either.
- On a line of 500 kbit/s, 600 payments at once were sent once in one run, and too often in five: 1.7 and 4.1 times in the two that we looked at. A test's short copy probably passes the long message that holds the original.
  That was so, and [short messages have made it rare](../bugs/a-long-message-looked-like-a-slow-validator.md).
- A stand-in must still prove every read, at about ten times the bytes. Cheaper statuses need a joint proof from the validator.
