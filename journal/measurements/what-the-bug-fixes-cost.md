# What the bug fixes cost plain transfers

**Result.** At 8,000 transfers a second, the validators of 771b890b took 2.7% more processor time than those of release 0.9.0, outside the release's range, and the middle run's median fell from 178 to 169 ms while its p99 stayed near 199.
At 20,000 they took 1% more, the median rose from 175 to 184 ms and the p99 from 201 to 208; all three ranges overlap, but the newer commit had the higher median and took more processor time in every pair.
Three short runs do not say why the median moved both ways, and they show nothing of disks, faults, reads, adapters, 49 validators, the highest rate or later commits.

## Method

Release 0.9.0 (c05d11eb) and 771b890b were built with `cargo build --locked --release`. They took turns, the older first, on an otherwise idle machine of 32 AMD EPYC cores without AVX-512 IFMA. Each rate had a fresh machine, and each run a new network with its folder in memory:

```sh
switchyard testnet --dir NET --validators 19 --accounts 200000 --seed 1 --wan wan5.toml
switchyard bench --net NET --rate RATE --seconds 20 --warm-up 5 --timeout 10 --json
```

Each commit supplied its own `bench`, which drew a new seed for each run, and founded the network in its newest format: version 5 and version 6. Processor time is the user and system time of the 19 validators in the 20 measured seconds, from `/proc/PID/stat`. Stolen time is from `/proc/stat`, over the same seconds.

## Every run

Waits for a receipt are in ms. No run is left out. Every answer was checked: none was wrong, and no transfer was refused or unanswered.

| Transfers a second | Pair | Commit | Median | p99 | Slowest | Processor time, s | Cores stolen |
|---|---|---|---|---|---|---|---|
| 8,000 | 1 | 0.9.0 | 177.2 | 201.7 | 232 | 256.8 | 0.03 |
| | | 771b890b | 169.5 | 198.1 | 208 | 263.7 | 0.02 |
| | 2 | 0.9.0 | 177.7 | 199.7 | 208 | 255.1 | 0.01 |
| | | 771b890b | 171.5 | 196.6 | 209 | 263.7 | 0.01 |
| | 3 | 0.9.0 | 178.2 | 199.2 | 210 | 258.9 | 0.02 |
| | | 771b890b | 169.0 | 199.2 | 207 | 261.7 | 0.03 |
| 20,000 | 1 | 0.9.0 | 174.1 | 206.3 | 243 | 456.5 | 0.09 |
| | | 771b890b | 175.6 | 205.3 | 223 | 496.3 | 0.16 |
| | 2 | 0.9.0 | 175.1 | 201.2 | 218 | 489.4 | 0.15 |
| | | 771b890b | 187.4 | 208.4 | 224 | 491.0 | 0.11 |
| | 3 | 0.9.0 | 178.7 | 200.7 | 224 | 485.9 | 0.11 |
| | | 771b890b | 184.3 | 207.9 | 238 | 486.9 | 0.54 |

The first run on each machine, which was the release's, made fewer blocks than the others: 2,076 against about 2,400, and 3,112 against about 4,200. That may explain its low processor time at 20,000. In both, `bench` reported 8 requests sent over 10 ms late.
