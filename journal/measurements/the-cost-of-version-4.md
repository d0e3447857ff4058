# What ledger version 4 and the other fixes cost a transfer

**Result.** Among four validators on one machine, no cost stands out from the noise. The 9 ms that [the first fixes](the-cost-of-the-first-fixes.md) added to a named payment are gone, or nearly so.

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

## An earlier commit

Commit 802b55a2 was compared with the release by the same method, on another occasion. Only these figures are recorded here.

| | 0.7.0 | 802b55a2 |
|---|---|---|
| 20,000/s, p99 | 64.5, 30.3, 30.2 | 30.3, 28.0, 29.0 |
| 70,000/s, p99 | 38.1, 36.7, 36.1 | 34.4, 34.2, 35.5 |
| One named `transfer` command | 23.7, 23.3, 20.4 | 20.1, 20.7, 21.0 |

## What was not timed

These networks had no distances and no faults, so a further round trip would hardly show. The streams were plain transfers without names, and no rate reached the network's capacity.
These runs say nothing about 49 validators, holds, reads, the adapter, or commits after 60f52990.
