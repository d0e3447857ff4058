# Release 0.9.0 on one machine

**Result.** Commit c8f54506 bears six restarts clearly better than release 0.8.0. Among liars the ranges overlap, and its slowest transfer was the longest of all, so [the earlier gain](the-small-night-with-slack.md) there did not repeat.
Two of its three calm runs were slower. The host stole more in those two, as it did in the last comparison, and we do not know whether this build draws that on itself. It took 3% more processor time.

Each pair ran in turn, the older first, on an otherwise idle machine of 32 AMD EPYC cores without AVX-512 IFMA. No run is left out. No write was refused or unanswered, and no answer was wrong.

## The small night, beside 0.8.0

Both ran `RATE=8000 scripts/machines/small_night.sh BUILDS RESULTS x:night x:liars x:restart-16` from c8f54506, which limits the lines both ways. Each supplied its own `bench` and liars, and they did not share seeds. Waits are in ms.

| Case | Commit | Median | p99 | Slowest | Writes a second | Unanswered reads | Cores stolen |
|---|---|---|---|---|---|---|---|
| Calm | 0.8.0 | 170, 172, 171 | 204, 207, 205 | 223, 223, 219 | 8,049, 8,040, 8,028 | 0, 0, 0 | 0.06, 0.48, 0.34 |
| | c8f54506 | 181, 188, 173 | 226, 330, 207 | 270, 437, 221 | 8,003, 7,924, 8,000 | 0, 0, 0 | 1.20, 1.88, 0.50 |
| Six liars | 0.8.0 | 332, 195, 263 | 1,274, 298, 1,409 | 1,454, 409, 2,171 | 7,553, 7,593, 7,766 | 4,491, 0, 0 | 0.85, 0.06, 0.13 |
| | c8f54506 | 235, 246, 241 | 304, 475, 1,217 | 750, 2,146, 2,843 | 7,555, 7,364, 7,555 | 0, 0, 0 | 0.49, 0.20, 1.92 |
| Six restart | 0.8.0 | 187, 194, 189 | 1,593, 2,019, 1,749 | 2,294, 2,580, 2,138 | 8,046, 8,004, 8,025 | 6,242, 9,483, 10,394 | 0.13, 1.89, 0.72 |
| | c8f54506 | 187, 185, 186 | 770, 745, 764 | 1,014, 999, 1,008 | 8,003, 7,981, 7,994 | 0, 0, 0 | 0.39, 0.21, 0.90 |

The whole runs took 1,912, 1,930 and 1,898 s of processor time under 0.8.0, and 2,078, 1,968 and 1,959 under c8f54506. The six were ready again after 0.9 to 1.9 s, and after 0.6 to 0.8 s.

## Forty-nine validators, beside the first version

Both ran `testnet --validators 49 --accounts 2000000 --wan wan5.toml` with the folder in memory, and `bench --rate 4000 --seconds 15 --warm-up 5`.

| Commit | Median | p99 | Slowest | Busy cores | Cores stolen |
|---|---|---|---|---|---|
| a45639c, under `pbft` | 322, 618, 307 | 435, 1,380, 404 | 760, 1,778, 537 | 30.9, 29.7, 30.8 | 0.03, 0.02, 0.01 |
| c8f54506, under `panel` | 202, 150, 154 | 250, 198, 198 | 278, 206, 213 | 23.7, 20.9, 21.7 | 0.04, 0.02, 0.02 |

The first version nearly filled the machine, and [on separate ones](baseline.md) its median was under 200 ms. We do not know why the first run of c8f54506 was slower.
