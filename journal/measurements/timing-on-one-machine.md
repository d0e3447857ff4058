# Timing version 0.4 on one machine

Release 0.3.0 (cc39c45) and the new code ran in turn, three times each, on machines that ran nothing else. Every answer was
checked, and in no run was one wrong, refused or missing. Every run is listed, as p50 / p99 in ms unless a table says otherwise.

Each table had a fresh machine with 32 cores of an AMD EPYC of family 25, model 1, which **lacks AVX-512 IFMA**. All validators
and the client shared it and one ext4 disk, with 2 million accounts. The figures come from `scripts/measure.sh PROTOCOL:CASE`.

**So the reference load, 20,000/s on 49 validators, was not run.** Without IFMA its signature checks alone take about 32 cores.

## Without IFMA: 16 validators, `wan5.toml`, 10,000/s

The target is a p99 of 260 ms, and it is met. The runs lasted 20 s, on c696587. Both builds had the signature library's `std`
feature off, which leaves out its IFMA code, in case the machine had IFMA.

| | Run 1 | Run 2 | Run 3 | Cores for a validator |
|---|---|---|---|---|
| 0.3.0, `pbft` | 203 / 452 | 214 / 452 | 223 / 408 | 1.22 to 1.26 |
| New, `panel` | 170 / **201** | 166 / **196** | 173 / **196** | 1.47 to 1.55 |
| New, `pbft` | 184 / 224 | 193 / 219 | 157 / 232 | 1.28 to 1.45 |

## 49 validators, `wan5.toml`, 6,000/s

This leaves the machine short of processor time. **There the new code is slower than 0.3.0 under every steady leader.** The runs
lasted 15 s, on c22c568. In run 1 the machine's host kept its cores waiting for 58 s (0.3.0) and 31 s, and in the others for 1 or 2.

| | Run 1 | Run 2 | Run 3 | Log, MB/s |
|---|---|---|---|---|
| 0.3.0, `pbft` | 289 / 375 | 271 / 331 | 255 / 322 | 1.06, 1.10, 1.12 |
| New, `panel` | 381 / 815 | 293 / 488 | 295 / 479 | 1.06, 1.11, 1.13 |
| New, `panel`, `proposal_interval_ms = 100` | 229 / 331 | 242 / 319 | 233 / 317 | 0.96, 0.97, 0.97 |
| New, `pbft` | 470 / 827 | 324 / 561 | 329 / 514 | 1.05, 1.10, 1.10 |
| 0.3.0, `hotstuff` | 309 / 419 | 268 / 368 | 265 / 362 | 1.04, 1.06, 1.06 |
| New, `hotstuff` | 298 / 410 | 268 / 370 | 266 / 365 | 1.01, 1.02, 1.02 |
| 0.3.0, `raft` | 255 / 338 | 225 / 287 | 232 / 288 | 0.98, 1.01, 1.01 |
| New, `raft` | 311 / 885 | 249 / 452 | 265 / 371 | 1.03, 1.06, 1.05 |

A slower pace cures it, so the suspect was 1dc9362, which cut the weight of queueing in [the pace](../decisions/pacing.md) from 8 to 2.
These runs lasted 12 s. The host kept the cores waiting for 52 s in the first run of aa644a5.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| aa644a5, just before that change, `panel` | 299 / 440 | 230 / 306 | 218 / 332 |
| 0a5a6c6, `panel` | 353 / 608 | 276 / 451 | 291 / 439 |
| aa644a5, `pbft` | 321 / 653 | 258 / 347 | 253 / 375 |
| 0a5a6c6, `pbft` | 393 / 762 | 334 / 602 | 314 / 565 |

The weight alone explains it. On one more machine, under `panel`:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0a5a6c6, whose `QUEUEING_WEIGHT` is 2 | 305 / 503 | 282 / 517 | 280 / 461 |
| The same with a weight of 8 | 204 / 300 | 204 / 273 | 211 / 272 |

The weight [went back to 8](../decisions/pacing.md#the-weight-of-queueing-in-version-04).

## Stored history

The log column above is one validator's bytes for each transfer, times the rate. Under the default protocol it did not grow. With
16 validators at 10,000/s it was 2.11, 2.17 and 2.19 MB/s, and is 2.12, 2.13 and 2.15.

| Run 3 above | Proposals/s | Bytes for each transfer: batches | Proposals | Executions | Checkpoints | Commits |
|---|---|---|---|---|---|---|
| 0.3.0, `pbft` | 25 | 138.9 | 10.0 | 3.0 | 19.8 | 14.7 |
| New, `panel` | 32 | 139.1 | 16.8 | 3.3 | 11.0 | 16.7 |
| The same at 100 ms | 10 | 138.9 | 6.8 | 2.5 | 3.9 | 8.5 |

Smaller checkpoints pay for more proposals. Batches alone would take 2.78 MB/s at 20,000/s. Machines with time to spare propose
several times as often, so this does not show [what they store](../decisions/bytes-for-each-proposal.md).

## Other maps, and a file: 49 validators, 2,000/s

The runs lasted 10 s, on 37e1368, and kept about 23 cores busy. `scripts/write-map.py` prints the last two maps. The first has
seven validators in each of Virginia, London, California, Frankfurt, Tokyo, Singapore and São Paulo.

| | 0.3.0, `pbft` | New, `panel` |
|---|---|---|
| Seven cities | 350 / 449, 344 / 447, 375 / 456 | 323 / 396, 302 / 391, 313 / **530** |
| Uneven: 22, 12, 7, 4, 2, 1 and 1 to a city | 231 / 349, 234 / 333, 220 / 395 | 171 / 335, 170 / 332, 169 / 336 |
| Scattered: 49 cities | 302 / 443, 308 / 421, 304 / 452 | 303 / 394, 303 / 416, 294 / 378 |
| A file of 150,000 lines on `wan5.toml`: ms to clear | 2,097, 1,913, 2,011 | 1,061, 1,139, 1,159 |
| The other transfers in those runs | 227 / 291, 208 / 261, 223 / 268 | 184 / **594**, 179 / **321**, 187 / **372** |

The run with 530 counted five leaders, against two and three, and went 226 ms without a receipt. The file clears in little over
half the time, but the others' p99 is worse than before. Neither was looked into.

## A thousand epochs

These ran once, on a busy machine: 49 idle validators as processes, with 10,000 accounts. There were 901 switches among `pbft`,
`hotstuff` and `panel`, and 100 rejoins, which a client signed with the validators' keys. No disk was lost. `audit` then passed.

| | In epoch 2 | In epoch 1,002 |
|---|---|---|
| A receipt file, which `verify` accepts | 5,276 bytes | 5,276 bytes |
| 1,000 simultaneous `Submit` calls to one validator, and then as many of `GetReceipt` | All answered | All answered |
| The largest of those receipts | 2,923 bytes | 3,050 bytes |
| Resident memory after the calls: that validator; the median one | 88; 62 MB | 98; 81 MB |

The median was 70.5 MB in epoch 101 and 75.0 in epoch 801, and stayed there until the second calls. So memory is not quite as after
one epoch, and a run of this length cannot tell a slow leak from caches that fill.

The ledger's ignored test of a full-sized table of accounts also ran once, and passed in 215 s.
