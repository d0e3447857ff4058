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

RESULTS

## What failed

- **A window that only receipts widen throttles a validator of 0.8.0.** After `busy`, we first allowed only what the validator held, and doubled that with each round of receipts.
  With round trips of 300 ms and 20,000 a second, the median wait rose to 14 s without any fault. That release widens its own window only while it is offered more, and lets a stream that it has refused queue little.
  Our bursts came once for each commit, and were mostly refused. The window now also widens by 3 MB a second. The script for throttled clients had passed all the same, since it compares the waits after a pause with those before it.
- Any receipt at first ended a validator's rest. One that refused everything as `behind`, while it still answered older submissions, got 53,000 attempts in the model's 10 s.
- Reads at first merged only once every turn was taken. A burst is queued before its first request runs, so 40,000 reads made 159 requests where about 55 would do.

## What it costs

- A liar that answers just enough can hold a payment for up to 6 s beyond the patience, where the old client copied after about 2 s. The bound on liars' delay concerns honest validators, and is unchanged.
- In a lasting overload, a route changes its stand-in about every 2 s. It copies nothing by that.
- Nothing fits the reads to a narrow line any more. A flood can have some megabytes in flight, and payments on that line wait behind them.
- A stand-in must still prove every read, at about ten times the bytes. Cheaper statuses need a joint proof from the validator.
