# What the first fixes after 0.7.0 cost a transfer

Release 0.7.0 (eebf3fca) and commit 55fa491a ran in turn, three times each, on an otherwise idle machine of 32 cores. Each run started
`switchyard testnet --validators 4 --accounts 100000`, and ran `switchyard bench --seconds 10 --seed 1` at three rates. It then timed 100
runs of `switchyard transfer --name`, one after the other. Times are in ms, in the order of the runs.

| | 0.7.0 | 55fa491a |
|---|---|---|
| 1,000/s, median | 13.8, 13.2, 13.6 | 13.5, 12.9, 13.5 |
| 1,000/s, p99 | 24.0, 23.2, 23.7 | 23.2, 23.2, 23.7 |
| 20,000/s, median | 15.8, 15.0, 15.6 | 15.6, 15.3, 15.6 |
| 20,000/s, p99 | 33.8, 32.2, 32.4 | 32.0, 31.9, 31.8 |
| 70,000/s, median | 22.4, 18.0, 19.5 | 19.0, 21.2, 18.4 |
| 70,000/s, p99 | 56.8, 36.5, 39.4 | 37.6, 41.6, 36.2 |
| One named `transfer` command | 24.9, 19.0, 21.9 | 31.8, 30.9, 29.2 |

Streams of signed transfers show no cost. A named payment takes about 9 ms or 40% longer, most likely because it now reads its
payer's claims first. That read asks witnesses, so between regions it will cost a round trip. Nobody has timed that, nor 49 validators.
