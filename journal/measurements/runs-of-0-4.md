# The runs on separate machines for version 0.4

Each table is in the order of running, by [the manual's method](../measurements/figures-of-0-5-to-0-8.md#method). Waits are in ms, and segments are
thousands a second sent by the median and the busiest machine. No check found a wrong answer. † marks a run that was stopped before every
client had finished its check. Mysticeti's figures are the upper edges of its histogram's buckets, which were 50 to 250 ms wide.

Builds A to I are working copies, in that order, from a001497 to fbddbd2, some with trial settings. [relays.md](../decisions/relays.md) draws the
conclusions. "Weight" is that of queueing in [the pace](../decisions/pacing.md#the-weight-of-queueing-in-version-04).

## Trials

In runs with no figures the network was not ready when the load began, or the clients saved nothing. One trial with 1% loss is missing,
because only three clients reported: p99 205 ms in London, 212 in Frankfurt and 412 in San Francisco. The run of 0.3.0 with
247 ms had the same loss.

| Build | Case | Seconds | p50 | p99 | Slowest | Segments |
|---|---|---|---|---|---|---|
| A | `pbft` | 12 | 183 | 267 | 327 | 15/36 |
| 0.3.0 | | 12 | 189 | 285 | 403 | 17/36 |
| A | `pbft`, a proposal every 6 ms, profiled | 8 | No figures | | | |
| A | `pbft`, a proposal every 10 ms, batches every 5 ms | 8 | No figures | | | |
| A | a proposal every 6 ms, profiled | 8 | 150 | 206 | 496 | 13/30 |
| A | a proposal every 10 ms, batches every 5 ms | 8 | 142 | 191 | 426 | 11/29 |
| A | a proposal every 10 ms | 8 | 142 | 190 | 248 | 11/24 |
| B | a proposal every 10 ms | 8 | 141 | 183 | 236 | 12/31 |
| B | a proposal every 10 ms, batches in step, margin 4 ms | 8 | 145 | 196 | 331 | 13/31 |
| B | a proposal every 10 ms, heartbeats do not wait | 8 | 146 | 200 | 296 | 14/33 |
| B | a proposal every 10 ms, checks on one core | 8 | 142 | 194 | 289 | 13/31 |
| B | a proposal every 10 ms, batches in step, margin 6 ms | 8 | 144 | 198 | 270 | 13/31 |
| B | | 8 | 144 | 216 | 301 | 16/40 |
| B | a proposal every 10 ms, batches every 4 ms | 8 | 139 | 194 | 274 | 12/41 |
| B | a proposal every 10 ms | 8 | 140 | 187 | 290 | 13/30 |
| C | a proposal every 10 ms, batches in step, margin 3 ms | 8 | 153 | 242 | 489 | 13/35 |
| C | a proposal every 10 ms | 8 | 166 | 1,372 | 1,544 | 18/32 |
| C | a proposal every 10 ms, batches in step, margin 4.5 ms | 8 | 146 | 233 | 488 | 14/35 |
| C | a proposal every 8 ms, batches in step, margin 3.5 ms | 8 | 144 | 282 | 485 | 15/39 |
| C | a proposal every 13 ms, batches in step, margin 4 ms | 8 | 145 | 202 | 432 | 12/28 |
| C | a proposal every 10 ms, batches in step, margin 2 ms | 8 | 147 | 217 | 478 | 14/34 |
| D | | 15 | 145 | 202 | 275 | 14/36 |
| D | `--dominant-member 0.5` | 8 | 143 | 193 | 375 | 14/31 |
| D | 100,000/s | 8 | 230 | 396 | 592 | 32/62 |
| D | `--burst 10` | 8 | 199 | 442 | 653 | 17/39 |
| D † | leader frozen | 8 | 172 | 604 | 885 | 16/39 |
| D | three of the panel frozen | 8 | 177 | 768 | 1,122 | 15/30 |
| D † | one other frozen | 8 | 157 | 248 | 614 | 14/39 |
| D | the allocator keeps memory | 8 | 138 | 184 | 519 | 13/38 |
| D | | 8 | 147 | 215 | 582 | 14/40 |
| D | the allocator keeps memory, profiled | 8 | 150 | 210 | 573 | 14/40 |
| Mysticeti | | 12 | 300 | 500 | 900 | 10/10 |
| D | | 15 | No figures | | | |
| 0.3.0 | | 15 | 196 | 247 | 329 | 28/93 |
| H | weight 2 | 8 | 140 | 179 | 250 | 10/37 |
| H | weight 2, a trial setting | 8 | 152 | 205 | 282 | 9/44 |
| H | weight 2, the leader checks sooner | 8 | 138 | 183 | 234 | 10/40 |
| H | weight 2, far batches every 4 ms | 8 | 158 | 294 | 420 | 9/34 |
| H | 100,000/s, weight 2 | 8 | 222 | 375 | 637 | 31/70 |
| H | `--burst 10`, weight 2 | 8 | 215 | 398 | 612 | 16/47 |
| H | three of the panel frozen, weight 2 | 8 | 188 | 532 | 821 | 10/41 |
| I | | 20 | No figures | | | |
| I | | 20 | 152 | 309 | 492 | 12/38 |
| I | `pbft` | 8 | 177 | 252 | 423 | 13/41 |
| I | `raft` | 8 | 135 | 209 | 301 | 12/42 |
| I | `hotstuff` | 8 | 233 | 332 | 432 | 19/45 |
| I | 1,400,000/s, `--per-signature 100` | 5 | 762 | 3,416 | 5,571 | 53/84 |
| I | `--file-lines 150000` | 8 | 151 | 244 | 326 | 11/40 |
| I | one other frozen | 8 | 144 | 192 | 433 | 10/41 |

## With 1,500-byte packets

| Build | Case | Seconds | p50 | p99 | Slowest | Segments |
|---|---|---|---|---|---|---|
| E | | 8 | 238 | 1,683 | 1,884 | 21/56 |
| E | a trial setting | 8 | 220 | 1,047 | 1,163 | 19/47 |
| 0.3.0 | | 8 | 201 | 284 | 489 | 21/76 |
| E | `--dominant-member 0.5` | 8 | 480 | 1,782 | 2,261 | 23/43 |
| E | | 8 | 233 | 809 | 1,081 | 15/49 |
| F | bodies apart | 8 | 181 | 226 | 264 | 28/80 |
| F | relays in strict turn | 8 | 402 | 2,523 | 2,736 | 32/52 |
| F | one fixed relay | 8 | 156 | 199 | 243 | 11/61 |
| F | bodies apart, batches every 14 ms | 8 | 163 | 220 | 326 | 21/75 |
| G | | 8 | 154 | 195 | 292 | 12/53 |
| G | weight 2, far batches every 5 ms | 8 | 154 | 195 | 326 | 14/55 |
| G | `--dominant-member 0.5` | 8 | 147 | 188 | 330 | 15/52 |
| G | leader frozen | 8 | 173 | 539 | 770 | 14/48 |
| G | weight 2 | 8 | 150 | 196 | 266 | 12/58 |
| G | `--burst 10` | 8 | 249 | 643 | 702 | 22/77 |

## The first attempt at the headline

Three or four machines of the panel lost half a core or more to their hosts. This build also replaced a leader that lagged.

| Build | Case | Seconds | p50 | p99 | Slowest | Segments |
|---|---|---|---|---|---|---|
| fbddbd2 | | 60 | 143 | 204 | 356 | 10/41 |
| 0.3.0 | | 20 | 191 | 302 | 739 | 19/44 |
| Mysticeti | | 15 | 350 | 1,500 | 3,000 | 9/10 |
| fbddbd2 | | 60 | 162 | 332 | 821 | 11/39 |
| 0.3.0 | | 20 | 195 | 243 | 474 | 19/45 |
| Mysticeti | | 15 | 300 | 500 | 800 | 10/10 |
| fbddbd2 | | 60 | 155 | 365 | 752 | 12/33 |
| 0.3.0 | | 20 | 201 | 692 | 934 | 19/41 |
| Mysticeti | | 15 | 300 | 500 | 600 | 10/11 |

## The second attempt

For these and all later runs, the 49 machines were chosen from 76 as those that lost least to their hosts. That choice was made after
the first attempt missed, and all three engines share it. In the third run of 0a5a6c6, one machine in San Francisco lost about two cores.
That region's p99 was 324 ms, and no other's was over 165.

| Build | Case | Seconds | p50 | p99 | Slowest | Segments |
|---|---|---|---|---|---|---|
| 0a5a6c6 | | 60 | 131 | 177 | 539 | 11/40 |
| 0.3.0 | | 15 | 173 | 237 | 454 | 19/42 |
| Mysticeti | | 12 | 300 | 500 | 700 | 10/11 |
| 0a5a6c6 | | 60 | 140 | 179 | 523 | 10/46 |
| 0.3.0 | | 15 | 195 | 232 | 438 | 19/41 |
| Mysticeti | | 12 | 300 | 500 | 600 | 11/11 |
| 0a5a6c6 | | 60 | 131 | 247 | 684 | 10/42 |
| 0.3.0 | | 15 | 180 | 285 | 500 | 19/42 |
| Mysticeti | | 12 | 300 | 500 | 700 | 10/11 |

## Failures and peaks

In the first run, one validator started late and was still catching up. With the leader's region frozen, that region's own clients
waited up to 2,490 ms, and no other waited over 801.

| Build | Case | Seconds | p50 | p99 | Slowest | Segments |
|---|---|---|---|---|---|---|
| 0a5a6c6 | `pbft` | 8 | 183 | 216 | 247 | 11/39 |
| 0a5a6c6 | `raft` | 8 | 118 | 196 | 493 | 13/38 |
| 0a5a6c6 | `hotstuff` | 8 | 228 | 355 | 482 | 20/45 |
| 0a5a6c6 | leader killed | 8 | 154 | 334 | 719 | 12/43 |
| 0a5a6c6 | leader frozen | 8 | 142 | 465 | 727 | 14/38 |
| 0a5a6c6 | three of the panel frozen | 8 | 181 | 485 | 786 | 11/51 |
| 0a5a6c6 | leader's region frozen | 8 | 194 | 1,303 | 2,490 | 13/31 |
| 0a5a6c6 | one other frozen | 8 | 150 | 191 | 563 | 10/45 |
| 0a5a6c6 | every third frozen | 8 | 212 | 338 | 408 | 11/37 |
| 0a5a6c6 † | the first 16 frozen | 8 | 207 | 308 | 380 | 10/36 |
| 0a5a6c6 | `proposal_interval_ms = 100` | 8 | 236 | 309 | 387 | 10/18 |
| 0a5a6c6 † | `--burst 10` | 8 | 227 | 737 | 1,167 | 15/49 |
| 0a5a6c6 | `--file-lines 150000` | 8 | 139 | 292 | 623 | 12/42 |
| 0a5a6c6 | 100,000/s, `--spread` | 5 | 389 | 823 | 1,073 | 37/96 |
| 0a5a6c6 | 200,000/s, `--spread` | 5 | 3,391 | 6,308 | 6,996 | 48/70 |
| 0a5a6c6 | 1,400,000/s, `--spread --per-signature 100` | 5 | 1,008 | 6,406 | 7,750 | 52/71 |

## With the weight back at 8

That is 983419e, the code of the release. The first run's load began before its network was ready. The next two had one and three changes
of leader, while several machines in Chicago lost time to their hosts. Two runs at 1,400,000/s were cancelled to make room for the
last four, which time both weights in turn.

| Build | Case | Seconds | p50 | p99 | Slowest | Segments |
|---|---|---|---|---|---|---|
| 983419e | | 60 | No figures | | | |
| 983419e | | 60 | 142 | 219 | 426 | 11/31 |
| 983419e | | 60 | 139 | 302 | 657 | 12/28 |
| 983419e | 100,000/s, `--spread` | 5 | 309 | 627 | 1,286 | 29/98 |
| 0.3.0 | 100,000/s, `--spread` | 5 | 276 | 411 | 651 | 31/46 |
| 0a5a6c6 † | | 40 | 138 | 186 | 301 | 10/41 |
| 983419e | | 40 | 138 | 185 | 537 | 10/41 |
| 0a5a6c6 | | 40 | 134 | 196 | 443 | 11/41 |
| 983419e | | 40 | 135 | 200 | 575 | 11/41 |
