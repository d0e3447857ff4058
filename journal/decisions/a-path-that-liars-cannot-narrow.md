# A path for data that a third of the relays cannot narrow

> Superseded in part by [Covers and menders](covers-and-menders.md).

**Result.** Circles of relays remain the usual route, with their spare pieces kept in reserve. When they fail, an author deals *flat*: each piece goes to one validator, which sends it to all.
Among 16 silent relays in any placement that we tried, a quorum then holds a batch after about 155 ms, against 58 on a calm night, and no line is full. Before, the simulated network committed a fifth to a half of the night.
**Missed:** liars that starve at most sixteen validators can still leave those to fetch some batches whole. The kept design was timed at the full load with routers alone. None of this has run on separate machines.

## The problem

A piece passed a dealer and a relay, so a third of bad validators took five pieces in nine, and parity covered one in five. Repair came from one neighbour, who might lie, and from the author, at 0.6 MB/s for each peer.
So everything rested on benching the liars. But half of each circle had to serve, a circle's majority decided, and the thirty relays that were left each had to send half as much again.

These are runs of the whole simulator before the change, with `--example relays`: 49 validators, 100,000 tagged transfers a second of which two origins send 80%, and lines of 320 Mbit/s. Each is one seed, in its second and third seconds of trouble.

| Sixteen relays are | Committed a second | A quorum holds a batch: p50 / p99 in ms | Waits | Bytes for each line, first second |
|---|---|---|---|---|
| Sound | 99,900 | 74 / 109 | 170 / 216 | 198 |
| Robbed of a third of their time | 100,100 | 76 / 91 | 190 / 235 | 207 |
| 35 ms late | 79,300 | 162 / 1,159 | 353 / 1,315 | 216 |
| Silent, every third | 17,200 | 344 / 2,661 | 2,016 / 2,790 | 464 |
| Silent, all but two of a busy origin's site | 54,700 | 437 / 2,391 | 407 / 2,290 | 326 |
| Silent to the same sixteen | 81,800 | 321 / 514 | 585 / 1,299 | 514 |

Such a run takes minutes and 10 GB. So the designs were compared with routers alone (`routing/night_tests.rs`): the same parcels, 15 MB/s in all, on lines of 40 MB/s, with no consensus and no fetcher.

## The roofline

Loads are in bytes of frames for each byte dealt. A line has room for 2.5. A piece's label, signature and path make the least 1.19.

| | What the busiest honest validator must send |
|---|---|
| Circles, calm | About 1.7: 1.2 as a relay, and 0.5 as a dealer |
| Circles, with 16 benched who are still served | 2.13 if the load is shared perfectly among the 30 relays, since the leader and the busy origins are spared |
| Flat, with 1.6 times the pieces | 1.9, whoever lies, and wherever they are |

We saw the second row only after building for it. Benching cannot be made good enough, because even its best outcome fills 85% of the line.

## The designs

Each cell has the median and the longest time until a quorum of honest validators holds a parcel, in ms, and then the busiest validator's load. All are of the trouble's second second. *Lost* means that some parcel never reached a quorum.

| | [Always flat, with no blame](a-path-that-liars-cannot-narrow-always-flat.patch) | [A deep reserve](a-path-that-liars-cannot-narrow-deep-reserve.patch) | **Circles, and flat when they fail** |
|---|---|---|---|
| Calm | 98 / 118; 2.22 | 58 / 76; 1.67 | **58 / 76; 1.71** |
| 1% loss | 98 / 118; 2.21 | 58 / 76; 1.66 | **58 / 76; 1.68** |
| Sixteen robbed | 99 / 119; 2.20 | 66 / 88; 1.84 | **66 / 89; 1.87** |
| Sixteen 35 ms late | 109 / 142; 2.22 | 126 / 151; 1.81 | **117 / 125; 2.17** |
| Silent, every third | 155 / 162; 2.22 | 429 / lost; 2.90 | **155 / 176; 2.24** |
| Silent, a whole site | 156 / 162; 2.22 | 322 / lost; 3.00 | **156 / 181; 2.22** |
| Silent, all but two of a busy origin's site | 144 / 161; 2.22 | 464 / lost; 2.91 | **147 / 162; 2.23** |
| Silent, most of two sites | 156 / 163; 2.22 | 410 / lost; 3.24 | **156 / 173; 2.23** |
| Silent and begging | 155 / 163; 2.24 | 618 / lost; 3.67 | **156 / 203; 2.27** |
| Selective, every third | 157 / 323; 2.79 | Lost; 3.38 | **246 / lost; 2.45** |
| Selective, most of two sites | 156 / 161; 2.22 | 84 / 95; 1.76 | **212 / lost; 1.79** |
| The slowest parcel in the first second, among silent ones | 160 | Up to lost | **301 to 355** |

On a map of seven regions, with a quarter of the load and liars that fill a busy origin's site, the kept design takes 276 / 300 ms.

Small nights of 19 real validators ran on a full machine, before the guard against dealing flat in an overload. Their p50 / p99 in ms were 229 / 290 and 250 / 343 when calm, 262 / 827 among six schemers with 94% of the load served,
and 249 / 1,006 with six restarts. The leader was in San Francisco in all four, and we have not traced why. A build without this change, and without some others, had 174 / 233.
Fifteen validators, of which eight ran 0.8.0, had 171 / 196 at 10,000 transfers a second.

**Always flat** is the fixed plan. It needs 1.6 times the pieces and not 2.25, since a piece passes one relay, and no placement defeats it. But it costs every calm batch a detour and every validator half as many packets again.
It also loses the runs of pieces that share a system call.

**The deep reserve** let spare pieces grow with the losses, up to 2.6 times the parcel, moved benched validators to circles with room, and had askers stand in for dead dealers. Every part fed another.
Dealers' lines filled with reserve, their pieces came late, they were benched for that, and the rest had more to do. Validators that were moved for being starved stopped relaying, which starved others. Up to 32 honest ones ended on the bench.
The figures are of its second tuning, and the patch is of its third, which did no better.

**Proposing a batch only once a quorum holds it** was not built. It adds a round trip and delivers no byte, and the seals wait for the data in any case.

## What was kept, and what each part gains

| Part | Gain by itself |
|---|---|
| A relay keeps its spare pieces until its circle is short | A calm validator receives 1.33 for each byte dealt, against 1.45 by arithmetic for a fixed 23% of parity. That is about 200 bytes for a submission of the night, and not 216. |
| The wait before that grows while over a tenth of the pieces are wasted | Without it, the whole simulator collapsed on a calm night, with 555 bytes for each line. A queue of 4 ms probably released every reserve, which made the queue. That run has not been repeated since. |
| Only relays that pass on their own pieces get the reserve | By arithmetic, 1.2 and not 1.9 for a relay among silent ones, until its author deals flat |
| Any peer repairs, within half of what it is dealt | It serves the validators that are too few to be believed. Beggars cannot take an honest asker's part, and a peer that they overrun asks for flat dealing. |
| A piece is blamed when it is 120 ms late, and not 50 | Honest dealers with full lines were benched before. None is now, unless liars are most of its circle. |
| In flat dealing, the leader is sent half of a batch directly | By arithmetic it has the batch up to 100 ms sooner. A whole copy filled the origin's line. |
| Cutting and rebuilding are jobs for a thread of their own, and a piece is read in place | A piece that is not passed on takes no allocation, where it took four. |

## What failed, and wrong guesses

- **That small parcels would gain from a reserve too.** With a thin first tier, each slow relay cost a wait, and three simulated tests of starved machines failed. Parcels of up to 32 pieces keep their old parity and have no reserve.
- **That half as many pieces again, and six more, are always enough.** With 70 pieces for 48 relays, the liars now and then held too many, and then *nobody* could rebuild the parcel. The count now covers the worst third.
- **That late pieces mean bad relays.** In an overload everybody asked, authors dealt flat, and that lengthened the queues. An author whose frames queue for 120 ms now does not begin to, and askers wait for as long as their own frames do.
- **Asking the author for more spare pieces.** It takes as long as dealing flat, and loads the dealers, who are the busiest.

## What it costs

- An origin sends 1.84 times its batches and not 1.45, and codes and hashes over three times their bytes. Paths are one or two hashes longer.
- Seventeen validators can make an author deal flat, and nine liars that beg can get that many to ask for it. That costs about 100 ms.
- After its probation an author tries the circles again. Liars that have waited for that delay the batches of the next 200 ms by about 200 ms, at ever longer intervals.
- Relays that are less than 120 ms late are not blamed, and a third of them add their lateness twice.
- While a peer speaks wire version 8, only the repair by peers applies.

## Not built

- **Pieces of two packets** would halve the labels and save 7%. They would make the flat tier's rounding twice as dear.
- **Pacing a relay's bursts.** The links already take turns of four packets. A slower pace needs the line's rate, which nobody knows until the line is full.
