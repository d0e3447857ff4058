# A pace for reads

> [Reads give way in the client](reads-give-way-in-the-client.md) has since changed the least rate and the refusals.

On 49 machines, busy clients twice collapsed to waits of 11 s while the validators ordered in 200 ms. Reads that leave the member's own validator need proofs, and we suspected that those fill the client's line.

`scripts/known-issues/reads_on_a_full_line.py` shows such a collapse with ten validators and one member at a tenth of the night's load, behind 40 Mbit/s. The calm load takes 60% of that line.
After a flood of ten times the reads for 4 s, the line stayed full for half a minute. Its own queue was short. The answers waited in the validators' sockets, and the receipts got only one connection's share.

## What we chose

One rate covers all of a client's attempts to read balances and statuses. It falls while short calls, the echoes, come back late. Reads beyond it get `busy`.
We chose a rate over a window, since attempts at a frozen validator would fill a window just when their copies need room.

| Design | Writes' p99 before, in and after the flood, in ms | Reads answered in it, a second |
|---|---|---|
| Rationed copies, and an allowance for late timers | 290; 4,022; 4,964 | 10,800, and the run's median read took 20 s |
| The least delay of two echoes, on idle connections | 248; 694; 2,630 | 12,500 |
| The median of three, on the reads' connections | 224; 2,335; 739 | 7,500 |
| The same, with a fifth of the first and least rates, and a cost for each request (chosen) | 239; 856; 580 | 17,000 |

Each row is one run on four cores of a machine that was shared and overloaded, so only the large differences mean anything.

## Left open

- The flood should add only 10% to the p99, and all should be normal 2 s after it. Neither holds here. The rate swings between 300 and 3,400 in each of the four reading clients, since an echo is late only once the line is full.
  Slower growth after a cut is the next thing to try.
- Two liars among the three validators that are called can slow a client's reads to the least rate.
- A proved read is no cheaper. The balances of one request already share their paths, certificate and proof of freshness. They are not yet hashed in SIMD lanes.
- Heavy reads now race an overdue validator against another from the start. Before, a copy began 250 ms late, so a validator that took 540 ms was never overtaken. The gain is not measured.
