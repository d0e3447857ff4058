# Pacing a backlog

**Result.** An origin now deals at most a quarter faster than it lately has, or at 12 MB/s. That helped after stalls and probably among liars, made no difference that we can show on a calm night, and slows a leap from nothing to twice the night's load.

## The problem

An origin's window holds a second of its load, and nothing limited how fast that left. On [49 machines](../measurements/the-night-of-0-9.md), counters showed what follows a backlog, whether from a start, a failover or a stall:

1. The origin deals at twice its usual rate or more. Relays send up to twice what the origins do, so their pieces come late.
2. More than 16 validators ask for a parcel, and the origin deals flat, which takes half as many bytes again. It also deals again whatever is under way.
3. Validators fetch, and name honest origins as withholders. The leader then carries their load.
4. Clients find their validator late and move on, and each stand-in begins with a backlog.

A calm second brought each validator 17 MB, and such a second 30 to 42, for little more that committed.

## The options

These are single runs of 13 to 16 s with 30 million accounts, on one set of machines whose noise changed from minute to minute. Most ended before their answers were checked. *Collapsed* means that half of the load committed, and the busy clients saved no result.

| Option | Calm p99, in ms | p99 among 16 liars | After a stall of 3 s: p99; thousands of writes a second |
|---|---|---|---|
| Nothing | 342, 388, and 10,289 with a client that lost 4.1 cores | 7,143, collapsed, collapsed | 9,568; 61 |
| A fixed pace of 11 or 12 MB/s | 299, 480, 1,057 | 821, collapsed, 1,417 | |
| **A pace that follows the load** | | 10,322 with a client that lost 4.7 cores | 8,716; 76 |
| Nine tenths of each circle relay | 383 | | |
| No flat dealing, with that pace | | 7,471 | 10,879; 58 |
| A busy origin is never carried | | 2,695 | |
| Both of those | 387, without a pace | | 8,782; 70, with the pace |

Further pairs compare nothing with the pace that follows the load:

| Case | Nothing | Paced |
|---|---|---|
| A stall, once [links outlast it](../bugs/a-freeze-taken-for-silence.md): p99; thousands of writes a second | 6,947; 72 | 6,046; 99 |
| A stall with five busy members | 7,340; 85 | 5,882; 83 |
| Liars with four busy members: p99 | 895 | 483 |
| A leap from nothing to 200,000 plain transfers a second: p99 from 5 s on; seconds until it is under 500 ms | 1,311; 8 | 2,359; 13 |

So the evidence is thin, but points one way under faults. Flat dealing stays, since liars did more harm without it. `pacing-a-backlog-switches.patch` has the switches and the counters.

## The design

The pace closes the window, so light streams still pass. It opens for a whole batch or not at all. A first form let the window follow the pace byte by byte. By reading, that would have cut small batches, which the leader must carry, and starved far clients of credit.

It counts only batches that are dealt, so networks without relays have no pace. It grows quickly while batches commit promptly. It also grows slowly while they do not, since liars can make every batch late.

The least rate of 12 MB/s is a quarter above what a busy member of the night sends, and was chosen on that load. It is one more controller beside the window and the head start, and replaces neither.

## What it does not cure

With 16 validators away or abstaining, every quorum needs the worst machine. One that lost four of its eight cores got about two, where the night takes 3.4 with the tunnels. The network then commits about half of the load.
A busy member's client needs 1.9 cores, and falls behind in the same way.
