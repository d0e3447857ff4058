# What version 3 costs a plain transfer

## The problem

Plain transfers must be no slower than in 0.6.0. The ledger alone was no slower, but a whole network seemed to be.
These are receipts a second on a quiet machine with 32 cores. Both loads overloaded both builds.

| Load | 0.6.0 | Version 3 |
|---|---|---|
| 4 validators, 2,000,000 accounts, `bench --rate 200000 --seconds 8` | 113,065, 94,733, 111,763 | 89,276, 91,000, 95,553 |
| 49 validators with `wan5.toml`, at 20,000 a second | 7,913, 10,801, 10,001 | 9,474, 9,076, 9,943 |

Neither has been run again since the changes below. All other figures are from alternating runs of release builds on eight
cores of a busy machine, with four validators.

## Where the time goes

These are microseconds of processor time for each transfer, at 40,000 a second among 2,000,000 accounts. The validators'
figures add up all four. The first run of each build was profiled.

| Thread | 0.6.0 | Version 3, before the changes |
|---|---|---|
| consensus | 40.7, 39.0, 39.3 | 34.7, 38.6, 39.1 |
| verifier | 31.2, 29.3, 29.4 | 33.8, 28.9, 30.6 |
| intake | 19.0, 18.0, 18.0 | 19.1, 18.2, 19.1 |
| gateway | 14.4, 11.7, 11.7 | 14.8, 11.6, 12.2 |
| executor | 12.9, 11.6, 11.8 | 13.1, 12.4, 13.1 |
| log | 13.7, 11.6, 11.9 | 12.7, 11.6, 12.0 |
| reads | 4.5, 3.7, 4.0 | 3.9, 4.5, 4.8 |
| All of the validators | 137.6, 126.1, 127.1 | 133.5, 126.9, 132.0 |
| All of `bench` | 40.9, 37.9, 37.6 | 48.6, 41.5, 42.4 |

The validators' totals differ by less than the runs do. The second look-up at the door, in the table of keys, costs about
0.5 microseconds, and the executors take about 0.8 more. Decoding and `check_limits` did not stand out in the profiles. We left all these alone.

The client was slower. It hashed each receipt's entry through the code for whole blocks, which allocates about nine times for one input.

## The changes

1. A single entry is hashed directly.
2. A block's tree is rebuilt in the lanes, and no longer one entry at a time. Followers, replays and answers to retries do that.
3. The sweep of unsent ids reads the clocks once, and not once for each id while it holds its lock.
4. A row of CSV no longer makes the texts that only JSON shows, and a plain reference is judged in one pass.
5. A movement gives its rows without a list for each line.

These are microseconds for each transfer in the profiles of `bench`'s worker threads, at the same load.

| Build | Hashing | Allocating | All but the kernel |
|---|---|---|---|
| 0.6.0 | 1.74, 1.44, 1.41 | 2.78, 3.02, 3.05 | 14.6, 16.8, 16.6 |
| Version 3 | 1.99, 1.67, 1.76 | 3.76, 3.39, 3.45 | 18.0, 16.4, 17.7 |
| With change 1 | 1.66, 1.55, 1.50 | 3.16, 2.91, 2.84 | 16.9, 16.7, 15.6 |
| With 2 and 3 as well | 1.49, 1.55, 1.44 | 2.95, 2.59, 3.12 | 15.5, 13.7, 17.9 |

Change 1 saves about 0.8 microseconds. Changes 2 and 3 were measured only together, and their gain is within the noise.

These are seconds to print a member's 250,000 rows, as the median and range of seven runs. The changes leave the output the same, byte for byte.

| Build | `credits --member` | `statement --member` |
|---|---|---|
| 0.6.0 | 0.137 (0.110 to 0.161) | 0.273 (0.259 to 0.354) |
| Version 3 | 0.306 (0.180 to 0.333) | 0.387 (0.370 to 0.420) |
| With changes 1 and 4 | 0.234 (0.171 to 0.258) | 0.370 (0.340 to 0.440) |
| With all five | 0.192 (0.161 to 0.231) | 0.386 (0.362 to 0.410) |

The medians of `credits` overstate the gain, since its time depends on how fast the kernel supplies new memory. By the best runs, each step saves about 5%.
[An earlier measurement](../decisions/a-feed-for-one-account.md) had 0.39 s against 0.20 s for `credits`, and a statement of 125,000 rows 15% slower.

## What remains

**Both reads still take about 1.4 times as long as in 0.6.0.** Their rows have eight more columns. A member's feed also makes the rows
of a whole run of blocks before it gives any. Shorter runs would need less memory, but each needs a proof of freshness, which is a round trip.

**An overload feeds itself, in both releases.** These are three runs at 150,000 a second on the eight shared cores.

| Build | Receipts a second | `bench`, microseconds a transfer | The validators' `retries` threads |
|---|---|---|---|
| 0.6.0 | 64,314, 149,002, 83,463 | 40.7, 26.2, 38.9 | 2.5, 0, 6.1 |
| Version 3 | 150,084, 113,094, 63,327 | 24.9, 37.6, 43.6 | 0, 3.7, 8.0 |
| With the changes | 125,511, 99,340, 98,017 | 30.3, 37.1, 34.7 | 3.3, 3.0, 3.5 |

The two runs in which nothing was sent twice carried the whole load. In the others the client sent copies, and worked up to 75% longer for each transfer.
So the rate under an overload is not the network's capacity, and these runs cannot rank the builds. The highest rate that each build sustains on a quiet machine could.

## At loads that fit

These runs compare 234868e with b0f66e62, in turn, on one machine with 32 cores that ran nothing else. The networks had 2 million accounts, and
their data folders were in memory. Every transfer settled, and every answer was right. The host was busy during the first pair of runs.

| p99 in ms | 0.6.0 | Version 3 |
|---|---|---|
| 4 validators, 70,000/s for 6 s | 396, 367, 196 | 422, 194, 113 |
| 49 validators with `wan5.toml`, 4,000/s for 10 s | 351, 242, 233 | 297, 230, 234 |
| The same at 2,000/s for 18 s, while switching to `pbft`, `hotstuff`, `raft` and `panel` | 382, 365, 451 | 399, 350, 418 |

The waits differ by less than the noise. A whole run, with its starts and checks, took about 5% more processor time under version 3.

[A later comparison](../decisions/late-helpers.md#against-060) repeats these loads after the work on overload and on the validator's threads.
