# What ledger version 4 and the other fixes cost a transfer

**Result.** Among four validators on one machine, commit 61c7938e (version 0.8.0) has the same median waits as release 0.7.0, within the noise. At 70,000 transfers a second its slowest waits were longer in all three pairs of runs, though the ranges overlap: p99 by 1.0 to 2.4 ms, and the longest by 7 to 27 ms. The 9 ms that [the first fixes](the-cost-of-the-first-fixes.md) added to a named payment are gone, or nearly so.

## The method, and commit 60f52990

Release 0.7.0 (eebf3fca) and commit 60f52990 ran in turn, three times each, on an otherwise idle machine of 32 cores without AVX-512 IFMA. Both were built with `cargo build --release --locked`.
Each run started `switchyard testnet --validators 4 --accounts 100000`, which founds a network of ledger version 3 under the release, and of version 4 under the later commit.
It ran `switchyard bench --seconds 10 --seed 1` at three rates, and then timed 100 runs of `switchyard transfer --name`, one after the other.
Times are in ms, in the order of the runs. No run was left out.

| | 0.7.0 | 60f52990 |
|---|---|---|
| 1,000/s, median | 13.0, 13.5, 13.2 | 13.2, 13.4, 13.2 |
| 1,000/s, p99 | 23.1, 23.8, 23.5 | 23.4, 23.4, 23.2 |
| 1,000/s, longest | 27.0, 28.2, 28.1 | 28.1, 27.2, 27.3 |
| 20,000/s, median | 15.1, 15.0, 14.3 | 15.0, 14.9, 14.6 |
| 20,000/s, p99 | 31.6, 30.9, 29.6 | 31.9, 30.2, 28.7 |
| 20,000/s, longest | 57.2, 45.1, 40.7 | 44.9, 41.6, 40.2 |
| 70,000/s, median | 18.6, 18.8, 18.3 | 18.1, 17.6, 17.5 |
| 70,000/s, p99 | 38.8, 35.7, 36.7 | 36.5, 34.9, 33.8 |
| 70,000/s, longest | 58.2, 52.6, 58.2 | 52.2, 53.4, 54.8 |
| One named `transfer` command, mean | 19.8, 21.6, 19.4 | 22.1, 20.3, 20.8 |
| Processor seconds of the whole run, clients included | 360, 367, 346 | 354, 347, 340 |

Every transfer settled, and `bench` found no wrong answer. The named payment is 1 ms slower in the middle run of three, but the ranges overlap, and it was quicker in the earlier comparison below.
At 70,000 a second the median is under 1 ms lower, which is too little to claim as a gain.

## Version 0.8.0

Commit 61c7938e was compared with the release by the same method, on a later occasion, on 32 AMD EPYC cores without AVX-512 IFMA. No run was left out.

| | 0.7.0 | 61c7938e |
|---|---|---|
| 1,000/s, median | 13.3, 13.1, 13.4 | 13.1, 13.0, 13.5 |
| 1,000/s, p99 | 23.6, 23.1, 23.7 | 23.0, 23.1, 23.8 |
| 1,000/s, longest | 28.5, 28.1, 28.0 | 30.7, 26.8, 28.0 |
| 20,000/s, median | 14.6, 14.6, 15.6 | 14.9, 15.3, 14.6 |
| 20,000/s, p99 | 30.5, 29.4, 32.4 | 31.6, 31.3, 29.7 |
| 20,000/s, longest | 45.1, 43.5, 46.8 | 46.0, 41.2, 41.9 |
| 70,000/s, median | 18.2, 18.4, 19.3 | 18.2, 18.2, 18.1 |
| 70,000/s, p99 | 34.6, 37.4, 37.4 | 37.0, 38.4, 39.0 |
| 70,000/s, longest | 53.0, 76.5, 59.9 | 60.0, 84.5, 87.3 |
| One named `transfer` command, mean | 19.0, 21.3, 20.3 | 21.1, 22.2, 19.0 |
| Processor seconds of the whole run, clients included | 351, 346, 367 | 343, 355, 344 |
| Elapsed seconds of the whole run | 43.2, 43.5, 43.4 | 43.8, 44.0, 43.2 |

Every transfer settled, and `bench` found no wrong answer. At 70,000 a second, two of the later commit's three runs lie above the release's range, both in p99 and in the longest wait.
Commit 60f52990 did not show this. Three runs cannot tell a small cost from noise, and no cause was looked for.

## An earlier commit

Commit 802b55a2 was compared with the release by the same method, on another occasion. Only these figures are recorded here.

| | 0.7.0 | 802b55a2 |
|---|---|---|
| 20,000/s, p99 | 64.5, 30.3, 30.2 | 30.3, 28.0, 29.0 |
| 70,000/s, p99 | 38.1, 36.7, 36.1 | 34.4, 34.2, 35.5 |
| One named `transfer` command | 23.7, 23.3, 20.4 | 20.1, 20.7, 21.0 |

## What was not timed

These networks had no distances and no faults, so a further round trip would hardly show. The streams were plain transfers without names, and no rate reached the network's capacity.
These runs say nothing about 49 validators, holds, reads, the adapter, or commits after 61c7938e.
