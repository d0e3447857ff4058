# Version 0.7 beside 0.6.0 on one machine

**Result.** Under load, waits are shorter than in 0.6.0 or within its range. Three things are worse. A validator takes more memory, a lightly loaded network
without delays answers later, and 49 validators at a low rate log more bytes for each transfer.

## Method

Release builds of 0.6.0 (234868e) and a42f231a ran in turn, three times each. The machine ran nothing else. It had 32 cores of an AMD EPYC **without AVX-512 IFMA**,
and its host was busiest during the first pair. Data folders were in memory, so a sync cost nothing. No answer was wrong, refused or missing.
Both builds ran under the newer script, with `SWITCHYARD` naming the binary:

```sh
export TMPDIR=/dev/shm SECONDS_EACH=5
RATE=4000 scripts/measure.sh reference
VALIDATORS=4 RATE=70000 scripts/measure.sh no-delay
export ACCOUNTS=200000 SECONDS_EACH=4
RATE=4000 scripts/measure.sh pbft:reference hotstuff:reference raft:reference
VALIDATORS=4 RATE=1000 scripts/measure.sh no-delay
```

These runs are short. One machine cannot carry 49 validators at the reference rate of 20,000 a second, so they ran at 4,000.

## Every run

Waits are in ms. Cores, memory and log bytes are those of one validator.

| Load | Figure | 0.6.0 | a42f231a |
|---|---|---|---|
| 49 on `wan5.toml` at 4,000/s, under `panel` | p50 | 198, 198, 198 | 163, 170, 157 |
| | p99 | 268, 261, 262 | 217, 217, 188 |
| | Log bytes for each transfer | 210, 218, 215 | **221, 247, 268** |
| | MB resident | 235, 248, 235 | **374, 385, 373** |
| The same under `pbft` | p99 | 302, 292, 278 | 275, 252, 235 |
| | Log bytes | 213, 215, 219 | **213, 239, 276** |
| The same under `hotstuff` | p99 | 385, 352, 372 | 397, 355, 323 |
| | Log bytes | 180, 180, 181 | 156, 157, 158 |
| The same under `raft` | p99 | 260, 269, 233 | 269, 230, 193 |
| | Log bytes | 194, 194, 196 | **179, 211, 221** |
| 4 without delays at 70,000/s | p50 | 48, 45, 34 | 17, 17, 16 |
| | p99 | 288, 121, 101 | 35, 34, 33 |
| | Cores | 4.26, 3.88, 4.06 | 3.25, 3.16, 2.73 |
| | Log bytes | 161, 152, 155 | 131, 131, 131 |
| | MB resident | 343, 334, 330 | **587, 615, 639** |
| 4 without delays at 1,000/s | Cores | 1.16, 1.05, 0.92 | **0.35**, 0.30, 0.24 |
| | p99 | 11, 9, 8 | **24, 22, 22** |
| | Log bytes | 1,189, 1,203, 1,275 | 318, 326, 320 |

## Against the targets

**The worst run misses the target of 0.3 cores** at 1,000 a second. The other two meet it.

**The target of 160 log bytes is not shown to be met.** It is set for 49 validators at 20,000 a second, which lies between these loads. Among 49, the runs with
the shortest waits logged the most. They probably made more proposals, each of which has a certificate, but proposals were not counted.
