# A pace that swung

**Problem.** On maps other than `wan5.toml`, the work on 0.5.0 had made payments slower than in release 0.4.0 (028d9b0).

All figures are p99 in ms, from `scripts/measure.sh` on one 32-core machine that ran nothing else. Unless a row says otherwise, 49 validators took 2,000 transfers/s
for 10 to 15 s, which nearly fills it. Each row had its own machine, and the builds in a row took turns. The maps are [the seven cities and the 49](../measurements/timing-on-one-machine.md).

| | Seven cities: 0.4.0 | New | 49 cities: 0.4.0 | New |
|---|---|---|---|---|
| 8e3099b | 360, 374, 399 | 388, 447, 411 | 355, 364, 419 | 401, 453, 432 |
| With [the remotest members counted again](the-backstop.md#distances) | 396, 383, 384 | 490, 472, 472 | 393, 394, 391 | 502, 429, 414 |
| Later, with the work on heavy loads | 373, 381, 377 | 459, 445, 447 | | |
| The same, with proposals at least 40 ms apart, or 100 ms on the second map | 369, 373, 361 | 361, 359, 355 | 417, 400, 433 | 428, 425, 455 |
| The same at the default pace, with 21 or 22 validators | 336, 335, 335 | 342, 335, 339 | 327, 326, 616 | 327, 698, 324 |

Other cases had not suffered at 8e3099b:

| | 0.4.0 | 8e3099b |
|---|---|---|
| 16 validators at 10,000/s | 198, 211, 202 | 195, 198, 206 |
| `hotstuff` | 352, 378, 376 | 336, 380, 362 |
| 7 validators with loss | 196, 216, 262 | 176, 178, 177 |

**The wrong guess** was the ranking. With that mended, both builds chose the same leader in all twelve runs that were looked at, and the gap stayed. Every stage
that crosses the network took 10 to 20 ms longer, but not at a fixed slow pace, and not with fewer validators.

**Cause.** Release 0.4.0 slowed its pace by the queueing in round trips. The pace now follows the strain. But timers stay
punctual until a machine is full. So we infer that the pace swung: it slowed, the strain ended, and it filled the machine again. A heavier weight alone did not help, and a memory did.

| Option, on the new code | Seven cities | 49 cities | 16 validators at 10,000/s |
|---|---|---|---|
| Strain weighs 48, not 16 | 528, 473, 453 | 502, 484, 461 | 211, 201, 200 |
| It weighs 128 | 503, 483, 441 | 528, 479, 428 | 210, 202, 202 |
| Queueing counts too, while there is strain | 528, 444, 447 | 511, 467, 444 | 201, 197, 197 |
| Queueing always counts | 388, 388, 368 | 385, 358, 388 | |
| The same, and a slowdown fades over seconds | 378, 364, 359 | 366, 359, 353 | 201, 196, 198 |
| **Strain alone, weighs 32, and a slowdown fades over seconds** | 396, 379, 367 | 395, 386, 352 | 203, 197, 196 |
| A fixed 36 ms, for comparison | 362, 356, 356 | 387, 348, 357 | |

The first three rows shared one machine, and the last four another.

**Choice.** Strain alone. Queueing gains about 15 ms more here, but it would also act on separate machines with loss or narrow lines, and that was not timed.
Strain under 1 ms changes nothing, and networks of over 64 validators keep their rule.

| The build with that choice, in turn with the release | 0.4.0 | New |
|---|---|---|
| Seven cities | 406, 380, 370 | 397, 377, 369 |
| 49 cities | 382, 431, 365 | 385, 376, 358 |
| 16 validators at 10,000/s | 211, 197, 195 | 221, 196, 197 |
| 49 on `wan5.toml` at 6,000/s, which saturates the machine | 360, 283, 281 | 359, **324**, **347** |

The last row is still a miss, and its cause was not looked for. The choice helped there too: on another machine, 299d2ef gave 505, 526 and 461 without it, and 14342f5 gave 394, 376 and 458.

**Cost.** If most validators are short of processor time for a moment, proposals are up to 32 ms further apart afterwards, and that halves every 3.5 s.
