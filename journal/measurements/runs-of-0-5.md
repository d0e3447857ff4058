# The runs of 0.5.0

These are all the timed runs of four builds on 49 and 199 separate machines, by [the manual's method](../measurements/figures-of-0-5-to-0-8.md#method). The newest build comes first, and each table is in the order of running.
Each build had its own set of machines. Waits are in ms, and a pair is the median machine and the highest. In every run that has waits below, every answer was checked, and none was wrong, refused or missing.

## The final code

This is 052d5ac. Changes of view count from the start of the warm-up. Faults came 2.5 s after it, except that every third validator froze as it began.
The liars, and those frozen, were validators 0, 3 and so on to 45. Only honest members paid among liars, and the seed decides their share of the 20,000/s.

**Missed:** the calm minute (147 / 197 against 145 / 190), 100,000/s in three runs of four, all six runs with the leader killed or frozen or its neighbours frozen, one of two runs with liars,
`--burst 10`, and `raft`. On a calm network, the p99 was no better than 0.4.0's.

| Build | Case | Seed | Seconds | p50 | p99 | Slowest | Cores | Peak MB | MB/s sent | Changes of view |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 100,000/s, on fresh machines | 400 | 8 | 291 | 885 | 1,311 | 2.74; 3.28 | 358; 372 | 20.7; 50.6 |  |
| 052d5ac | 100,000/s, on fresh machines | 400 | 8 | 229 | 309 | 458 | 2.44; 3.1 | 313; 335 | 13.4; 18.5 | 0 |
| 052d5ac | calm | 401 | 60 | 147 | 197 | 276 | 1.62; 2.39 | 289; 300 | 4.25; 6.45 | 0 |
| 0.4.0 | calm | 401 | 10 | 141 | 187 | 230 | 1.46; 2.53 | 266; 276 | 2.49; 21.7 |  |
| 052d5ac | calm | 402 | 10 | 139 | 188 | 220 | 1.61; 2.38 | 245; 252 | 4.11; 6.13 | 0 |
| 0.4.0 | calm | 402 | 10 | 144 | 189 | 247 | 1.43; 2.54 | 266; 274 | 2.53; 21.2 |  |
| 052d5ac | calm | 403 | 10 | 141 | 190 | 214 | 1.58; 2.33 | 239; 247 | 4.11; 6 | 0 |
| 0.4.0 | calm | 403 | 10 | 143 | 190 | 233 | 1.45; 2.36 | 266; 273 | 2.49; 19.6 |  |
| 052d5ac | 1% loss | 411 | 10 | 148 | 197 | 244 | 1.51; 2.37 | 244; 253 | 4.1; 5.98 | 0 |
| 0.4.0 | 1% loss | 411 | 10 | 291 | 979 | 1,573 | 1.83; 2.46 | 279; 294 | 5.98; 18.9 |  |
| 052d5ac | 1% loss | 412 | 10 | 148 | 192 | 335 | 1.57; 2.55 | 242; 251 | 4.14; 6.02 | 0 |
| 0.4.0 | 1% loss | 412 | 10 | 276 | 1,270 | 1,540 | 1.87; 2.53 | 279; 284 | 6.1; 17.5 |  |
| 052d5ac | 1% loss | 413 | 10 | 143 | 187 | 338 | 1.52; 2.48 | 240; 251 | 4.11; 6.21 | 0 |
| 0.4.0 | 1% loss | 413 | 10 | 238 | 741 | 1,163 | 1.85; 2.4 | 278; 288 | 5.15; 30 |  |
| 052d5ac | 100,000/s | 421 | 10 | 208 | 291 | 433 | 2.39; 3.03 | 316; 329 | 13.2; 17.3 | 0 |
| 052d5ac | 100,000/s, huge pages | 421 | 10 | 202 | 284 | 382 | 2.35; 2.95 | 352; 371 | 13.3; 17.3 | 0 |
| 0.4.0 | 100,000/s | 421 | 10 | 269 | 770 | 1,319 | 2.69; 3.16 | 360; 382 | 16.8; 71.4 |  |
| 052d5ac | 100,000/s | 422 | 10 | 210 | 278 | 339 | 2.39; 2.97 | 319; 339 | 13.4; 19.6 | 0 |
| 052d5ac | 100,000/s | 423 | 10 | 208 | 288 | 399 | 2.32; 3.05 | 317; 330 | 11.6; 18 | 0 |
| 052d5ac | leader killed | 431 | 8 | 154 | 299 | 428 | 1.59; 2.22 | 245; 253 | 4.21; 6.42 | 1 |
| 052d5ac | leader frozen | 432 | 8 | 143 | 404 | 580 | 1.58; 2.32 | 248; 254 | 4.35; 6.72 | 1 |
| 052d5ac | three neighbours frozen | 433 | 8 | 163 | 484 | 655 | 1.62; 2.31 | 249; 256 | 4.84; 7.76 | 1 |
| 052d5ac | 16 liars, `scheme`; 9,400/s | 434 | 10 | 150 | 300 | 361 | 1.38; 1.93 | 233; 240 | 3.78; 5.52 | 0 |
| 052d5ac | leader killed | 435 | 8 | 151 | 284 | 402 | 1.58; 2.15 | 245; 255 | 4.18; 6.25 | 1 |
| 052d5ac | leader frozen | 436 | 8 | 151 | 424 | 553 | 1.57; 2.24 | 244; 254 | 4.26; 6.43 | 1 |
| 052d5ac | three neighbours frozen | 437 | 8 | 188 | 454 | 647 | 1.67; 2.35 | 250; 257 | 5.04; 7.04 | 1 |
| 052d5ac | 16 liars, `scheme`; 11,800/s | 438 | 10 | 195 | 621 | 750 | 1.42; 2.12 | 236; 241 | 4.78; 6.66 | 2 |
| 052d5ac | leader's region frozen | 441 | 8 | 190 | 604 | 860 | 1.5; 2.25 | 250; 257 | 5.1; 6.96 | 2 |
| 052d5ac | `--burst 10` | 442 | 10 | 213 | 524 | 547 | 1.87; 2.66 | 286; 301 | 8.18; 13.6 | 0 |
| 052d5ac | `--burst 10`, huge pages | 442 | 10 | 224 | 662 | 1,311 | 1.88; 2.59 | 320; 345 | 8.8; 16.6 | 0 |
| 052d5ac | `--burst 4 --dominant-member 0.8` | 443 | 10 | 155 | 299 | 330 | 1.52; 2.17 | 250; 260 | 4.8; 7.11 | 0 |
| 052d5ac | `--file-lines 150000` | 444 | 10 | 160 | 212 | 261 | 1.58; 2.36 | 260; 269 | 4.18; 6.15 | 0 |
| 052d5ac | every third frozen | 445 | 8 | 203 | 253 | 290 | 1.52; 2.28 | 239; 250 | 3.91; 6.51 | 1 |
| 052d5ac | `pbft` | 446 | 8 | 157 | 224 | 245 | 1.66; 2.46 | 238; 246 | 4.37; 6.5 | 0 |
| 052d5ac | `hotstuff` | 447 | 8 | 234 | 333 | 374 | 1.32; 1.91 | 209; 219 | 2.28; 25.1 | 0 |
| 052d5ac | `raft` | 448 | 8 | 176 | 208 | 230 | 1.59; 2.31 | 238; 245 | 4.27; 6.08 | 0 |
| 052d5ac | 5% loss | 451 | 8 | 153 | 204 | 252 | 1.47; 2.39 | 240; 249 | 4.11; 6.42 | 0 |

The file cleared in 561 ms. Release 0.4.0 does not count changes of view. With loss, it changed its leader 2, 3 and 0 times. The first two runs were set apart beforehand, since
fresh machines had seemed slow in [the runs before](#the-runs-of-d7efca7). In the warm-up at 100,000/s, the slowest transfers of the final code took 1,274, 737, 1,602 and 723 ms.

| Fault | Reason that most validators logged | The view changed after |
|---|---|---|
| Leader killed | The leader was unreachable, silent or not voting | 130, 120 |
| Leader frozen | The same | 230, 230 |
| Its region frozen | The same, twice, since the first successor was frozen too | 300 and 320 |
| Three neighbours frozen | The panel did not prepare in time. The leader stayed | 270, 230 |
| Every third frozen | The same | 340 |
| Liars | The same, twice in the second run. The leader stayed | |

**What the runs say**

- **The majority's summons probably costs 20 to 60 ms at a leader's failure.** A kill took 402 and 428, where 301cef1 took 367, and a freeze 553 and 580, where it took 535. The machines differed,
  but [the simulator](../bugs/liars-that-chose-the-leader.md#complaints) foretold about as much. Both targets were met before, and are now missed.
- **It gained more among liars.** The leader never changed, where the view had changed 8 and 22 times in 10 s. The slowest seconds are those in which the panel stalls. These runs carried less load than the earlier 15,000/s.
- **Frozen neighbours gained almost nothing:** 647 and 655, against 664. The p99 then stayed near 245 until each run ended, 5 s later.
- **Huge pages did not bring the peaks back.** With them, 100,000/s gained 7 ms and the burst lost 138, in one pair of runs each. They cost about 35 MB.
- **A small loss on a calm network is not ruled out.** The p99 was 188 to 197, where 301cef1 had 182 to 187. These machines lost up to 0.9 cores to their hosts, and 0.4.0 had 187 to 190 on them.

Then 199 validators ran on machines of two cores, with 60,000-byte packets. Release 0.4.0 was not run beside them.

| Build | Case | Seed | Seconds | p50 | p99 | Slowest | Cores | Peak MB | MB/s sent | Changes of view |
|---|---|---|---|---|---|---|---|---|---|---|
| 052d5ac | calm | 461 | 10 | 254 | 337 | 408 | 0.922; 1.35 | 227; 239 | 3.77; 5.87 | 0 |
| 052d5ac | leader killed | 462 | 8 | 258 | 454 | 653 | 0.905; 1.33 | 230; 243 | 5.15; 7.62 | 1 |
| 052d5ac | calm | 463 | 10 | 259 | 343 | 447 | 0.918; 1.35 | 233; 244 | 3.78; 5.58 | 0 |
| 052d5ac | calm | 464 | 10 | 257 | 348 | 443 | 0.922; 1.39 | 233; 244 | 3.75; 5.52 | 0 |

## The runs of d7efca7

These looked for losses from [the rules against liars](../bugs/liars-that-chose-the-leader.md) and from [ordinary pages](../decisions/huge-pages.md). That build lacks only the last changes to `hotstuff` and to quarantine.
*Earlier* is a binary from before those rules, probably ec7656e. Up to 1.6 cores of a machine were lost to its host.

| Build | Case | Seed | Seconds | p50 | p99 | Slowest | Cores | Peak MB | MB/s sent | Changes of view |
|---|---|---|---|---|---|---|---|---|---|---|
| d7efca7 | calm, on fresh machines | 301 | 8 | 167 | 222 | 257 | 1.53; 2.58 | 243; 251 | 4.04; 6.06 | 0 |
| d7efca7 | 16 liars, `scheme`; 14,800/s | 302 | 10 | 207 | 846 | 1,008 | 1.63; 2.45 | 248; 257 | 5.71; 14.3 | 1 |
| d7efca7 | three neighbours frozen | 303 | 8 | 160 | 511 | 731 | 1.64; 2.55 | 250; 258 | 6.41; 8 | 1 |
| earlier | calm | 301 | 8 | 156 | 206 | 241 | 1.58; 2.44 | 277; 289 | 4.1; 6.03 | 0 |
| d7efca7 | leader killed | 304 | 8 | 165 | 325 | 447 | 1.66; 2.18 | 249; 257 | 4.11; 6.19 | 1 |
| d7efca7 | leader frozen | 305 | 8 | 142 | 390 | 541 | 1.6; 2.3 | 248; 254 | 4.32; 6.24 | 1 |
| d7efca7 | leader's region frozen | 306 | 8 | 190 | 602 | 872 | 1.6; 2.35 | 250; 259 | 4.29; 6 | 2 |
| d7efca7 | `--burst 10` | 307 | 10 | 241 | 610 | 662 | 1.97; 2.88 | 283; 305 | 8.86; 13.1 | 0 |
| d7efca7 | 100,000/s | 308 | 10 | 222 | 282 | 381 | 2.49; 2.91 | 312; 323 | 13.2; 15.8 | 0 |
| d7efca7 | calm | 309 | 8 | 139 | 181 | 321 | 1.66; 2.06 | 230; 240 | 4.3; 6.5 | 0 |

With seed 301, the new build was 11 ms slower at the median than the earlier one, all before the proposal arrived. No batch was fetched, and no turn throttled. It was the machines' first run, and one pair cannot tell
a loss from noise. That seed puts 35% of the load in San Francisco. The reasons for changes of view were those of the final code.

## The runs of 301cef1

**Missed:** both kinds of burst, three frozen neighbours, 16 scheming liars, the file by 5 ms, and the busiest validator's memory by 10 MB. On a calm network, the better of
0.4.0's two runs was quicker than any of 0.5.0's. Only the calm, lossy and 100,000/s cases were run three times, and only they were run with 0.4.0 too.

### 49 machines of four cores, with 1,500-byte packets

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

### 199 machines of two cores, with 60,000-byte packets

| Build | Case | Seed | Seconds | p50 | p99 | Slowest | Cores, median and most | MB/s sent, the same | Changes of view a second |
|---|---|---|---|---|---|---|---|---|---|
| 0.5.0 | calm | 171 | 12 | 237 | 311 | 354 | 0.807; 1.14 | 3.75; 5.6 | 0 |
| 0.5.0 | calm | 172 | 12 | 243 | 312 | 361 | 0.818; 1.26 | 3.75; 5.48 | 0 |
| 0.5.0 | calm | 173 | 12 | 249 | 328 | 489 | 0.811; 1.23 | 3.86; 5.51 | 0 |
| 0.5.0 | leader killed | 174 | 8 | 245 | 508 | 676 | 0.843; 1.21 | 3.85; 5.68 | 0.182 |

Release 0.4.0 was not run again at this size. It took [17 s](runs-with-199-and-1000.md) on other machines.

## The runs of ec7656e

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

An earlier build (21b283d) and ec7656e also took turns on one machine of 32 cores, which both loads overwhelmed. No answer was wrong.

| `scripts/measure.sh` | Before | After |
|---|---|---|
| 25 validators at 20,000/s: p50 | 423, 434, 470 | 519, 462, 541 |
| The same: p99 | 705, 1,294, 1,163 | 911, 883, 817 |
| 16 validators offered 60,000/s: receipts a second | 39,518, 39,425, 40,232 | 37,581, 40,644, 39,528 |

## An hour

`VALIDATORS=16 scripts/soak.sh` ran b1e4fe9, which is older than ec7656e, with its folders in memory. Builds, tests and drills shared the machine for most of the hour.
It made 60 switches and 60 restarts, and all 72,098,430 transfers settled with no wrong answer. It was not run with 49 validators. Memory rose by about 2% after minute 25, and the cause was not looked for.

| From minute | 0 | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| p99 | 280 | 272 | 323 | 380 | 281 | 275 | 604 | 298 | 743 | 530 | 272 | 282 |
| Median validator, MB | 368 | 400 | 405 | 410 | 427 | 434 | 425 | 419 | 424 | 422 | 431 | 437 |
| The one that never restarted, MB | 383 | 392 | 405 | 405 | 413 | 411 | 418 | 421 | 419 | 422 | 419 | 436 |
