# The runs of 0.5.0

[The last section](#the-final-code) has the runs of the final code. Before it are all the runs of 301cef1 on separate machines, in the order of running, by [the manual's method](../docs/performance.md#method). Waits are in ms. Every answer
was checked, and none was wrong, refused or missing.

**Missed:** both kinds of burst, three frozen neighbours, 16 scheming liars, the file by 5 ms, and the busiest validator's memory by 10 MB. On a calm network, the better of
0.4.0's two runs was quicker than any of 0.5.0's. Only the calm, lossy and 100,000/s cases were run three times, and only they were run with 0.4.0 too.

## 49 machines of four cores, with 1,500-byte packets

| Build | Case | Seed | Seconds | p50 | p99 | Slowest | Cores, median and most | MB/s sent, the same | Changes of view a second |
|---|---|---|---|---|---|---|---|---|---|
| 0.5.0 | calm | 101 | 60 | 137 | 187 | 307 | 1.53; 2.3 | 4.15; 6.47 | 0 |
| 0.4.0 | calm | 101 | 15 | 135 | 177 | 224 | 1.34; 2.48 | 2.52; 20.4 |  |
| 0.5.0 | calm | 102 | 60 | 138 | 183 | 230 | 1.5; 2.15 | 4.17; 6.04 | 0 |
| Mysticeti | calm |  | 15 | 365 | 800 | 1,250 | 0.888; 1.19 |  |  |
| 0.5.0 | calm | 103 | 60 | 138 | 182 | 230 | 1.53; 2.18 | 4.17; 6.47 | 0 |
| 0.4.0 | calm | 103 | 15 | 161 | 230 | 297 | 1.2; 2.11 | 1.71; 22.7 |  |
| 0.5.0 | 100,000/s | 111 | 10 | 196 | 254 | 334 | 2.32; 2.9 | 12.4; 17.1 | 0 |
| 0.4.0 | 100,000/s | 111 | 10 | 511 | 1,753 | 2,580 | 2.77; 3.26 | 28.1; 43.6 |  |
| 0.5.0 | 100,000/s | 112 | 10 | 199 | 272 | 353 | 2.3; 3.1 | 13.1; 17.4 | 0 |
| 0.5.0 | 100,000/s | 113 | 10 | 194 | 258 | 342 | 2.29; 3.13 | 14.8; 15.3 | 0 |
| 0.5.0 | 150,000/s | 114 | 10 | 244 | 411 | 1,053 | 2.72; 3.4 | 20.6; 24.5 | 0 |
| 0.5.0 | leader killed | 121 | 8 | 133 | 241 | 367 | 1.45; 2.33 | 4.12; 6.27 | 0.182 |
| 0.5.0 | leader frozen | 122 | 8 | 133 | 369 | 535 | 1.51; 1.99 | 4.22; 6.49 | 0.182 |
| 0.5.0 | three neighbours frozen | 123 | 8 | 184 | 490 | 664 | 1.52; 2.53 | 4.53; 7.03 | 0.182 |
| 0.5.0 | leader's region frozen | 124 | 8 | 184 | 580 | 772 | 1.47; 1.95 | 4.39; 5.71 | 0.728 |
| 0.5.0 | 100,000/s, leader frozen | 125 | 10 | 200 | 453 | 762 | 2.26; 3.11 | 15.2; 18.7 | 0.154 |
| 0.5.0 | `--burst 10` | 131 | 10 | 201 | 480 | 508 | 1.76; 2.43 | 6.73; 11.4 | 0 |
| 0.5.0 | `--file-lines 150000` | 132 | 10 | 149 | 199 | 239 | 1.5; 2.36 | 4.2; 6.19 | 0 |
| 0.5.0 | 1% loss | 141 | 15 | 158 | 212 | 362 | 1.51; 2.61 | 4.02; 5.93 | 0 |
| 0.4.0 | 1% loss | 141 | 15 | 216 | 580 | 768 | 1.78; 2.48 | 3.75; 25.5 |  |
| 0.5.0 | 1% loss | 142 | 15 | 147 | 207 | 350 | 1.53; 2.47 | 4.07; 6.37 | 0 |
| Mysticeti | 1% loss |  | 15 | 5,000 | 10,000 | 10,000 | 0.734; 0.969 |  |  |
| 0.5.0 | 1% loss | 143 | 15 | 156 | 207 | 274 | 1.51; 2.53 | 4.09; 5.95 | 0 |
| 0.5.0 | 1% loss, leader frozen | 144 | 8 | 153 | 412 | 545 | 1.59; 2.17 | 4.16; 6.5 | 0.182 |
| 0.5.0 | 5% loss | 151 | 10 | 161 | 208 | 246 | 1.48; 2.44 | 3.83; 5.96 | 0 |
| 0.5.0 | 1% loss, 45 Mbit/s between regions | 152 | 10 | 164 | 217 | 370 | 1.72; 2.54 | 4.07; 6.13 | 0 |
| 0.5.0 | `pbft` | 161 | 10 | 184 | 216 | 250 | 1.67; 2.31 | 4.36; 6.1 | 0 |
| 0.5.0 | `hotstuff` | 162 | 10 | 231 | 326 | 373 | 1.34; 1.77 | 2.38; 25.4 | 0 |
| 0.5.0 | `raft` | 163 | 10 | 156 | 197 | 233 | 1.43; 2.1 | 4; 5.65 | 0 |
| 0.5.0 | 16 liars, `scheme` | 164 | 10 | 288 | 766 | 1,212 | 1.55; 2.21 | 10.2; 12.9 | 0.8 |
| 0.5.0 | every third frozen | 165 | 10 | 198 | 250 | 287 | 1.54; 2.21 | 3.91; 6.47 | 0 |
| 0.5.0 | `--burst 4 --dominant-member 0.8` | 166 | 10 | 175 | 387 | 465 | 1.54; 2 | 4.72; 6.96 | 0 |
| 0.5.0 | leader stutters | 167 | 10 | 162 | 225 | 258 | 1.27; 1.72 | 4.01; 6.05 | 0 |

Mysticeti's figures are the upper edges of its histogram's buckets, which were 5 ms wide up to a second. Release 0.4.0 does not count changes of view. It changed its leader once with loss.
The honest members sent 15,000 transfers/s among the liars. In the first second of load at 100,000/s, which is not counted, the slowest transfers took 750, 1,663 and 956 ms.

## 199 machines of two cores, with 60,000-byte packets

| Build | Case | Seed | Seconds | p50 | p99 | Slowest | Cores, median and most | MB/s sent, the same | Changes of view a second |
|---|---|---|---|---|---|---|---|---|---|
| 0.5.0 | calm | 171 | 12 | 237 | 311 | 354 | 0.807; 1.14 | 3.75; 5.6 | 0 |
| 0.5.0 | calm | 172 | 12 | 243 | 312 | 361 | 0.818; 1.26 | 3.75; 5.48 | 0 |
| 0.5.0 | calm | 173 | 12 | 249 | 328 | 489 | 0.811; 1.23 | 3.86; 5.51 | 0 |
| 0.5.0 | leader killed | 174 | 8 | 245 | 508 | 676 | 0.843; 1.21 | 3.85; 5.68 | 0.182 |

Release 0.4.0 was not run again at this size. It took [17 s](runs-with-199-and-1000.md) on other machines.

## The final code

These are all the runs of ec7656e, on another set of 49 machines. Release 0.4.0 was not run beside them, for want of machine time.

**The clients' results of all but the first three runs were lost.** The machines were given back before we saw that those files had not been copied. So the waits of those runs,
and the checks of their answers, are unknown. Only the validators' own metrics remain. *Far mean* is the time from taking a submission to sending its receipt, at the median validator
in San Francisco. Under 301cef1, the median wait there on a calm network was 173.

| Case | Seed | Seconds | p50 | p99 | Slowest | Far mean | Cores, median and most | Changes of view a second |
|---|---|---|---|---|---|---|---|---|
| 1% loss | 201 | 10 | 141 | 202 | 274 | 176 | 1.58; 2.24 | 0 |
| 1% loss | 202 | 10 | 156 | 196 | 371 | 175 | 1.63; 2.07 | 0 |
| 1% loss | 203 | 10 | 140 | 185 | 214 | 171 | 1.61; 2 | 0 |
| calm | 204 | 60 | | | | 172 | 1.6; 2.07 | 0 |
| calm | 205 | 20 | | | | 172 | 1.64; 2.23 | 0 |
| calm | 206 | 20 | | | | 171 | 1.59; 2.16 | 0 |
| 100,000/s | 207 | 8 | | | | 245 | 2.34; 2.84 | 0 |
| 100,000/s | 208 | 8 | | | | 252 | 2.29; 2.75 | 0 |
| 100,000/s | 209 | 8 | | | | 248 | 2.3; 2.86 | 0 |
| three neighbours frozen | 210 | 6 | | | | 197 | 1.65; 2.16 | 0.22 |
| 16 liars, `scheme` | 211 | 10 | | | | 423 | 1.43; 1.76 | 2.3 |
| leader frozen | 212 | 6 | | | | 186 | 1.53; 2.25 | 0.22 |
| three neighbours frozen | 213 | 6 | | | | 201 | 1.69; 2.3 | 0.22 |
| leader's region frozen | 214 | 6 | | | | 254 | 1.58; 2.29 | 0.89 |

The liars caused three times as many changes of view as in the earlier run. They draw their moves from the time, so the two runs had different ones. A loss to the later changes is not ruled out.

The code before the last fixes (21b283d) and after them also took turns on one machine of 32 cores, which both loads overwhelmed. No answer was wrong.

| `scripts/measure.sh` | Before | After |
|---|---|---|
| 25 validators at 20,000/s: p50 | 423, 434, 470 | 519, 462, 541 |
| The same: p99 | 705, 1,294, 1,163 | 911, 883, 817 |
| 16 validators offered 60,000/s: receipts a second | 39,518, 39,425, 40,232 | 37,581, 40,644, 39,528 |

## An hour

`VALIDATORS=16 scripts/soak.sh` ran b1e4fe9, which lacks the referee's last fixes, with its folders in memory. Builds, tests and drills shared the machine for most of the hour.
It made 60 switches and 60 restarts, and all 72,098,430 transfers settled with no wrong answer. It was not run with 49 validators. Memory rose by about 2% after minute 25, and the cause was not looked for.

| From minute | 0 | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| p99 | 280 | 272 | 323 | 380 | 281 | 275 | 604 | 298 | 743 | 530 | 272 | 282 |
| Median validator, MB | 368 | 400 | 405 | 410 | 427 | 434 | 425 | 419 | 424 | 422 | 431 | 437 |
| The one that never restarted, MB | 383 | 392 | 405 | 405 | 413 | 411 | 418 | 421 | 419 | 422 | 419 | 436 |
