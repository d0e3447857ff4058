# The check of the promises on version 0.4

Made by a language model that wrote none of the validator's code. It read the requirements and `docs/concepts/promises.md`, ran the drills while the
last changes were made, and repeated them on 0a5a6c6. One constant of the pace then changed, in 983419e, the final code. The drills at 49
and on separate machines ran on that, and the small ones were not run again. Every run is listed.

**No run showed two blocks at a height, a wrong outcome, a stale read, a lost transfer or a buffer over its cap. Two drills at 49 validators
break a limit on time on the final code, and are not mended.**

| Commit | Runs | Kept | Broken |
|---|---|---|---|
| 983419e | 16 drills at 49 validators and 20,000 transfers/s | 14 | `full/panel-crashes`, `full/panel-liars-scheming` |
| 983419e | 16 separate machines, with power cuts | 1 | |
| 0a5a6c6 | 3 drills at 49 | 2 | `full/panel-crashes` |
| 0a5a6c6 | All 64 small drills | 62 | Two that shared a processor by mistake, and passed alone |
| Earlier | 93 drills | 91 | Two, by a mistake in the checker |

Times are in ms. *Load* is the load average of the 32-core machine when the drill ended, the drill's own share included. Until the runs at
49 it was shared with builds and other tests, so those times say little about speed. The *steady* p99 leaves out the 5 s after a
fault. *Gap* is the longest time without a receipt. *Changes* are view changes + lost rounds. All builds were release builds.

## The promises, and what checks each

| Promise | Checked in the record by |
|---|---|
| A commit has 33 of 49 signatures, or a majority in crash mode; leaving `raft` takes 41 | `certified`, with another signature library |
| It is on a quorum's disks before any acknowledgement | `durable` and `stalls`. Only the power cuts on separate machines test the syncs. No line counts the disks. |
| One block at each height, across switches | `one-chain`, `switches` |
| A read at a height is the same everywhere; a validator that is behind says so | `same-state`, `real-time`, `stalls` |
| Commits go on with up to 16 faulty; with more they stall and are not wrong | `progress`, `stalls` |
| Buffers stay under the cap | `memory`: the validator's own count, and resident memory from the system |
| An id settles once; only owners move money; a refusal is true | `ledger`, `refusals` |
| An old, empty or damaged disk catches up before it votes; history is mended | `recovery`, `durable` |
| Overload is answered `busy`; a failed write stops cleanly | `progress`, `survival` |
| A name, and each line of a file, pays once | **No drill.** Checked [beside one](#names-a-recovery-and-the-upgrade). |
| The members can recover from too many lost disks; data of 0.3.0 opens whole | **No drill.** Checked [with `record`](#names-a-recovery-and-the-upgrade). |
| Statements, sizes of receipts, members' shares, wrong clocks, stalls of hours, evidence, admission of clients | **No drill**, and not checked here. They rest on the tests that `docs/concepts/promises.md` names. |

### The checker can fail

A true record of 16 validators, with all four protocols, kills and a wipe, keeps every line. It was then edited in one way at a time.

| Edit | Broken lines |
|---|---|
| One seal short; another epoch's signatures; 11 seals where leaving `raft` takes 13 | `certified` |
| One bit of a receipt's index, or of its block's hash | `durable` |
| A settled transfer called `expired` | `refusals`, `progress` |
| One validator serves another block | `one-chain` |
| A block loses its last entry | `one-chain`, `durable`, `same-state` |
| One bit of a balance | `same-state` |
| An old answer to a late read | `real-time` |
| A transfer gets no answer | `progress` |
| One byte over the cap | `memory` |
| No relay and no narrow panel was used, though the drill needs them | `complete` |
| The chain holds a transfer that no client sent | **None.** `record` allows other clients, and only `run` checks this. The manual now says so. |

The 16 tests of `doctored.rs`, which reach every line, passed too.

## Failures

| Drill, seed | Commit | What the record shows | Cause |
|---|---|---|---|
| `small/pbft-mix`, 4249923426 | c1251de | `recovery`: a wiped validator sealed block 684 in an epoch of which it had lost seals | The test (1) |
| `small/raft-mix`, 2687268537 | c1251de | The same with a restored one, and block 1,197 | The test (1) |
| `small/panel-overload`, 439391397 | 0a5a6c6 | `progress`: 6 of 78,405 transfers waited 10.0 to 11.3 s, of 10 allowed. There were 16 view changes in 39 s. The load was 94. | The script (2) |
| `small/panel-busy`, 2884639171 | 0a5a6c6 | `progress`: 53,611 transfers of the flood had no answer after 34 s. There were 15 view changes. The load was 91. | The script (2) |
| `full/panel-crashes`, 2344786578 | 0a5a6c6 | `progress`: 408,345 checks failed, with waits of up to 13.5 s, and 43,704 transfers got no receipt. There were 25 view changes. The load was 85. | Too little processor time (3) |
| The same drill and seed | 983419e | `recovery`: 4 of 16 restarted validators voted after 10.0 to 11.4 s, of 10 allowed. The load was 66. | **Open** (3) |
| `full/panel-liars-scheming`, 820280063 | 983419e | `progress`: the steady p99 was 1,280, of 1,000 allowed. There were 10 view changes and 6 epochs in 20 s. The load was 70. | **Open** (4) |

1. Each block was the last of a switch out of `raft`. A validator without its disk seals that one on purpose, once a majority has, and the
   checker did not know. It now allows that block alone (cf2654d), and a doctored record shows that it still blames the block before, and
   the last block of a Byzantine epoch. The record cannot show that a majority had sealed first. The same two records then passed; neither drill was rerun for that.
2. `scripts/drills.sh` ran the two at once, and both confine their validators to processor 0. So 14 validators and two floods had one
   core, which builds used as well, and the larger network fell behind before its flood began. Such drills now run one at a time
   (0d3d9b5), with no change of limit, load or seed. Each then ran once more with its own seed, below. The failed runs still show that
   validators which are starved of processor time change their leader every 2 or 3 s.
3. On 0a5a6c6, a backlog built up when 16 validators restarted, and the machine committed too little over 20,000/s to clear it. Builds and
   tests ran beside it. With the slower pace of 983419e the backlog cleared at about 35,000/s, and no wait passed 6.3 s. But the validators that
   restarted meanwhile were slow: one took 3.9 s to replay its log, and 7.2 s to catch up. They probably lacked processor time, since all 49
   shared a machine that was full, and tests of idle priority ran too. That is not shown. In [the fourth check](the-fourth-check.md), on an
   idle machine and under `pbft`, the slowest return in this drill took 4.9 s.
4. Sixteen liars drew new lawful moves every 4 s. Commits never paused for over 440 ms, and the slowest transfer took 3.9 s. The cause was
   not traced. The drill is new, so there is no figure of 0.3.0 for it.

A model that wrote neither (1) nor (2) read both changes, and accepted them. These are the runs after (2), on 0a5a6c6:

| Drill | Seed | Verdict | Load | p99 | Steady p99 | Gap | Changes |
|---|---|---|---|---|---|---|---|
| `small/panel-busy` | 2884639171 | kept | 42 | 663 | 159 | 250 | 0 + 0 |
| `small/panel-overload` | 439391397 | kept | 66 | 2,232 | 1,076 | 773 | 8 + 0 |

## Separate machines, on 983419e

Sixteen validators ran on as many two-core machines, at four sites with round trips of 20 to 102 ms, with 2 million accounts. A seventeenth
recorded 10,000 transfers/s for 250 s. A power cut drops all that was not synced. The validators' machines were about 95% busy late in the run.

| Second | Protocol | Faults, one after another |
|---|---|---|
| 12 to 42 | `panel` | A site loses power; another is cut off for 5 s; **all lose power** |
| 56 to 81 | `pbft` | Two halves are cut apart for 5 s; a site loses power |
| 88 to 115 | `hotstuff` | For 5 s a site hears the others and is not heard; another loses power |
| 120 to 147 | `raft` | A site is cut off for 5 s; **all lose power** |
| 161 to 207 | `panel` | 2% packet loss between two sites; a machine is destroyed, and an empty one takes its place |

| | |
|---|---|
| Verdict | Every line that `record` can check was kept. `switchyard audit` passed, and all 16 agreed. |
| Transfers; receipts | 2,499,815; as many |
| p50; p99; longest wait, while a quorum was well | 215; 1,198; 2,492 |
| Longest wait, outage included | 7.9 s |
| While there was no quorum | No receipt, by the record's count for each second |
| Quorums brought by relays; of a narrow panel | 24,391; 11,801 |
| The replaced machine voted | 18.5 s after its validator started |
| Most buffered; most resident | 16 MB; 410 MB |
| Processes that stopped by themselves or logged an error | None. The destroyed machine's log was lost. |
| [Named payments](#names-a-recovery-and-the-upgrade) | 605 names with 40,589 lines, in 2,420 runs: each line paid once |

It ran once. The record of 945 MB was checked on the machine that made it, and was not kept.

## 49 validators

They ran one at a time on one machine, on `wan5.toml` at 20,000 transfers/s. Their folders were in memory, so a sync cost nothing. Such a drill
alone puts the load at 60 to 70. The drill's program, and so its liars, were those of 0a5a6c6. On 983419e:

| Drill | Seed | Verdict | Load | p99 | Steady p99 | Gap | Changes |
|---|---|---|---|---|---|---|---|
| `full/hotstuff-leader` | 331324929 | kept | 62 | 458 |  | 190 | 0 + 1 |
| `full/hotstuff-liars-mixed` | 1801019197 | kept | 66 | 723 | 468 | 535 | 0 + 3 |
| `full/overload` | 3564276816 | kept | 62 | 323 | 307 | 386 | 1 + 0 |
| `full/panel-crashes` | 2344786578 | **broken**: `recovery` | 66 | 4,325 | 3,092 | 450 | 15 + 0 |
| `full/panel-disks` | 2597040867 | kept | 72 | 501 |  | 288 | 6 + 0 |
| `full/panel-leader` | 1620178584 | kept | 66 | 1,122 |  | 428 | 3 + 0 |
| `full/panel-liars-mixed` | 3715302196 | kept | 62 | 725 | 719 | 349 | 6 + 0 |
| `full/panel-liars-scheming` | 820280063 | **broken**: `progress` | 70 | 2,208 | 1,280 | 440 | 10 + 0 |
| `full/panel-mix` | 3418031166 | kept | 66 | 6,823 | 5,945 | 546 | 18 + 0 |
| `full/panel-silence` | 2382897902 | kept | 71 | 1,326 | 951 | 491 | 11 + 0 |
| `full/pbft-leader` | 1006414444 | kept | 64 | 666 |  | 442 | 2 + 0 |
| `full/pbft-liars-mixed` | 507898574 | kept | 68 | 644 | 483 | 223 | 2 + 0 |
| `full/raft-leader` | 662915804 | kept | 73 | 597 |  | 459 | 2 + 0 |
| `full/switches` | 860116484 | kept | 69 | 419 |  | 239 | 4 + 0 |
| `full/switches-with-kills` | 145047329 | kept | 65 | 1,874 | 500 | 1,361 | 23 + 7 |
| `full/turncoats` | 1248062745 | kept | 64 | 902 | 632 | 339 | 4 + 0 |

`full/overload` offered 1,181,239/s and committed 17,868/s, with nothing unanswered and at most 61 MB buffered.

These passed, and are still a concern:

- **`full/panel-mix`** had a p99 of 6,823, and its longest wait was 7.7 s. In the fourth check, with other faults drawn, `full/mix` had 2,213.
- **`full/panel-silence`** had a steady p99 of 951, of 1,000 allowed.
- **A killed leader voted again after 2.8 to 3.5 s**, against 1.3 to 2.4 in the fourth check. Tests of idle priority ran beside these.

On 0a5a6c6, beside builds and tests:

| Drill | Seed | Verdict | Load | p99 | Steady p99 | Gap | Changes |
|---|---|---|---|---|---|---|---|
| `full/panel-crashes` | 2344786578 | **broken**: `progress` | 85 | 12,007 | 11,508 | 1,208 | 25 + 0 |
| `full/panel-disks` | 294874750 | kept | 81 | 719 | 488 | 467 | 15 + 0 |
| `full/panel-leader` | 3916460729 | kept | 40 | 963 |  | 519 | 4 + 0 |

## Small networks, on 0a5a6c6

These are all the `small/` drills, four at a time, on a disk with real syncs. The `sites-` drills and the liars of relays and panels have 19
validators, and fail unless both relays and a narrow panel were used.

| Drill | Seed | Verdict | Load | p99 | Steady p99 | Gap | Changes |
|---|---|---|---|---|---|---|---|
| `small/history` | 3114111792 | kept | 36 | 150 | 123 | 51 | 5 + 0 |
| `small/hotstuff-busy` | 663026654 | kept | 76 | 160 | 167 | 465 | 0 + 1 |
| `small/hotstuff-crashes` | 4191484307 | kept | 35 | 114 |  | 213 | 0 + 12 |
| `small/hotstuff-disks` | 1559665252 | kept | 34 | 73 | 25 | 174 | 0 + 22 |
| `small/hotstuff-mix` | 1623607891 | kept | 40 | 173 | 23 | 240 | 18 + 14 |
| `small/hotstuff-overload` | 2781762616 | kept | 97 | 4,487 | 2,518 | 1,569 | 0 + 5 |
| `small/hotstuff-pauses` | 399868050 | kept | 35 | 173 |  | 212 | 0 + 10 |
| `small/hotstuff-silence` | 4200656082 | kept | 37 | 171 | 47 | 230 | 0 + 21 |
| `small/liars-boast` | 1862038407 | kept | 70 | 66 |  | 36 | 2 + 0 |
| `small/liars-censor` | 317271524 | kept | 59 | 122 |  | 83 | 4 + 2 |
| `small/liars-cheat-clients` | 2452071660 | kept | 70 | 141 |  | 94 | 2 + 0 |
| `small/liars-dead-relay` | 3947460177 | kept | 47 | 699 | 793 | 369 | 7 + 0 |
| `small/liars-deaf` | 2340040699 | kept | 70 | 89 |  | 279 | 3 + 2 |
| `small/liars-equivocate` | 2226363756 | kept | 53 | 95 |  | 134 | 3 + 3 |
| `small/liars-fickle-relay` | 3346235336 | kept | 48 | 508 | 550 | 227 | 5 + 0 |
| `small/liars-flood-bytes` | 159322245 | kept | 66 | 276 |  | 219 | 2 + 1 |
| `small/liars-flood-future` | 2282278588 | kept | 63 | 81 |  | 89 | 1 + 0 |
| `small/liars-flood-hashes` | 3585536057 | kept | 66 | 139 |  | 227 | 3 + 2 |
| `small/liars-forge` | 1144580491 | kept | 63 | 89 |  | 32 | 3 + 2 |
| `small/liars-forging-relay` | 2592206300 | kept | 48 | 498 | 495 | 399 | 4 + 0 |
| `small/liars-gerrymander` | 2500982719 | kept | 51 | 510 | 485 | 421 | 4 + 0 |
| `small/liars-hoard` | 1895905177 | kept | 69 | 86 |  | 259 | 3 + 4 |
| `small/liars-mislead` | 3401480263 | kept | 70 | 79 |  | 38 | 2 + 0 |
| `small/liars-mute` | 216815942 | kept | 58 | 100 |  | 241 | 3 + 4 |
| `small/liars-pad+censor-all+junk+late+rejoin` | 4004588273 | kept | 69 | 242 | 211 | 106 | 4 + 3 |
| `small/liars-scheme` | 700249287 | kept | 58 | 280 |  | 254 | 4 + 4 |
| `small/liars-shy` | 3278519556 | kept | 58 | 209 |  | 250 | 4 + 4 |
| `small/liars-shy+parrot+rejoin` | 383958061 | kept | 58 | 97 | 74 | 220 | 3 + 4 |
| `small/liars-silent` | 1385528213 | kept | 58 | 139 |  | 224 | 3 + 3 |
| `small/liars-slow` | 1780153353 | kept | 62 | 173 |  | 261 | 4 + 4 |
| `small/liars-slow+junk+rekey` | 4113102827 | kept | 68 | 112 | 53 | 212 | 3 + 4 |
| `small/liars-tardy` | 1523376400 | kept | 62 | 176 |  | 117 | 3 + 5 |
| `small/liars-two-faced+usurp+withhold-from-leader` | 3327843918 | kept | 67 | 281 |  | 223 | 4 + 5 |
| `small/liars-usurp` | 3374865774 | kept | 60 | 84 |  | 97 | 1 + 0 |
| `small/liars-withhold-from-followers` | 544400248 | kept | 63 | 177 |  | 116 | 3 + 0 |
| `small/liars-withhold-from-leader` | 1434324510 | kept | 63 | 275 |  | 94 | 3 + 0 |
| `small/liars-withhold-prepares` | 1454463062 | kept | 51 | 823 | 415 | 643 | 6 + 0 |
| `small/panel-busy` | 2884639171 | **broken**: `progress` | 91 | 4,691 | 902 | 4,210 | 15 + 0 |
| `small/panel-crashes` | 3655650864 | kept | 48 | 445 |  | 355 | 10 + 0 |
| `small/panel-disks` | 46078144 | kept | 47 | 386 |  | 125 | 7 + 0 |
| `small/panel-mix` | 1127537592 | kept | 90 | 249 |  | 585 | 16 + 18 |
| `small/panel-overload` | 439391397 | **broken**: `progress` | 94 | 5,404 | 4,878 | 1,457 | 16 + 0 |
| `small/panel-pauses` | 3725268150 | kept | 48 | 459 |  | 311 | 8 + 0 |
| `small/panel-silence` | 3278843741 | kept | 51 | 481 | 201 | 401 | 4 + 0 |
| `small/pbft-busy` | 2435726143 | kept | 83 | 403 | 329 | 210 | 0 + 0 |
| `small/pbft-crashes` | 3245711665 | kept | 29 | 85 |  | 113 | 11 + 0 |
| `small/pbft-disks` | 2257498015 | kept | 29 | 49 | 28 | 32 | 9 + 0 |
| `small/pbft-mix` | 3057746520 | kept | 36 | 239 |  | 395 | 15 + 6 |
| `small/pbft-overload` | 248213833 | kept | 79 | 2,542 | 1,619 | 700 | 7 + 0 |
| `small/pbft-pauses` | 975682959 | kept | 29 | 228 |  | 277 | 10 + 0 |
| `small/pbft-silence` | 957299871 | kept | 31 | 138 | 66 | 222 | 2 + 0 |
| `small/pruning` | 2584731637 | kept | 14 | 695 | 15 | 622 | 39 + 32 |
| `small/raft-busy` | 2226542167 | kept | 56 | 550 | 333 | 314 | 0 + 0 |
| `small/raft-crashes` | 366112685 | kept | 37 | 64 |  | 38 | 4 + 0 |
| `small/raft-disks` | 442722050 | kept | 44 | 62 | 43 | 29 | 7 + 0 |
| `small/raft-mix` | 1599285505 | kept | 51 | 1,480 |  | 1,959 | 17 + 17 |
| `small/raft-overload` | 2103561623 | kept | 81 | 3,107 | 1,816 | 826 | 4 + 0 |
| `small/raft-pauses` | 855847099 | kept | 40 | 270 |  | 245 | 4 + 0 |
| `small/raft-silence` | 3871504330 | kept | 49 | 279 | 57 | 299 | 2 + 0 |
| `small/sites-crashes` | 1115282017 | kept | 121 | 1,413 | 588 | 609 | 11 + 0 |
| `small/sites-mix` | 3452918887 | kept | 124 | 3,830 | 760 | 2,080 | 48 + 0 |
| `small/sites-switches` | 1016337081 | kept | 114 | 1,306 | 726 | 1,070 | 23 + 4 |
| `small/switches` | 2260759226 | kept | 87 | 688 | 363 | 672 | 18 + 10 |
| `small/turncoats` | 1951357370 | kept | 123 | 496 | 309 | 54 | 1 + 0 |

## Names, a recovery and the upgrade

These ran on seven validators at 2,000 transfers/s under `switchyard-drill record`. Beside it, a script paid named transfers and named
files of 2,500 lines with the real commands. It ran each twice at once, killed some runs, and ran them again later and at the end. A statement
then had to hold every line exactly once, and each transfer at the height that every successful run had given. The script is not in the repository.

| Run | Commits | Result |
|---|---|---|
| `panel`: all killed, three wiped, then `switchyard recover` | c1251de, 0a5a6c6 | Every line kept; 90,259 receipts for as many transfers, both times |
| `raft`: all killed, four wiped, then the same | c1251de | Every line kept; 90,066 receipts |
| Release 0.3.0 under `pbft` is killed under load, starts as the new release, and switches to `panel` | c1251de, 0a5a6c6 | Every line kept |
| The same from `raft` | 0a5a6c6 | Every line kept |
| 16 validators at four sites, 1,000/s: a site killed, all killed, four switches, a wipe | c1251de | Every line kept; 90,160 receipts |

In each, no name paid twice and none was lost, of about 7,600 lines (15,197 in the last). `switchyard audit` passed after all but the last, where it was not run.

The drill cannot record against 0.3.0: a first try ended at once with "validator 2 cannot be used: " and no reason. So in the upgrades it began
after the restart. It replayed the whole chain, but of the acknowledgements that 0.3.0 gave, only those of the named payments were compared.

## The simulator

| Commit | Seeds | Result |
|---|---|---|
| cf2654d | 6,000 from 5,100,000 | All passed. 686 used relays, and 143 a narrow panel. |
| 0a5a6c6 | 8,000 from 5,200,000 | All passed. 897 used relays, and 183 a narrow panel. |
| 983419e | 1,000 from 5,300,000 | All passed. 129 used relays, and 22 a narrow panel. |

## Before the last fixes

On c1251de. Four drills ran twice, as two patterns chose them, and only the second run's report was kept. The first runs also kept every promise.

| Drill | Seed | Verdict | Load | p99 | Steady p99 | Gap | Changes |
|---|---|---|---|---|---|---|---|
| `small/hotstuff-crashes` | 212498165 | kept | 153 | 1,713 | 211 | 489 | 0 + 6 |
| `small/hotstuff-disks` | 2070789022 | kept | 149 | 771 | 156 | 358 | 0 + 9 |
| `small/hotstuff-mix` | 2799200526 | kept | 116 | 301 | 213 | 159 | 10 + 13 |
| `small/hotstuff-pauses` | 1150510976 | kept | 149 | 1,002 |  | 482 | 0 + 8 |
| `small/hotstuff-silence` | 2009161135 | kept | 143 | 1,549 | 288 | 1,463 | 0 + 4 |
| `small/liars-boast` | 2928631546 | kept | 111 | 369 |  | 120 | 2 + 0 |
| `small/liars-censor` | 3097753679 | kept | 154 | 958 |  | 424 | 11 + 1 |
| `small/liars-cheat-clients` | 100005570 | kept | 118 | 567 |  | 221 | 3 + 0 |
| `small/liars-dead-relay` | 3338354479 | kept | 120 | 3,273 | 2,607 | 1,754 | 16 + 0 |
| `small/liars-deaf` | 2130987509 | kept | 111 | 344 |  | 428 | 3 + 2 |
| `small/liars-equivocate` | 3971474352 | kept | 145 | 735 |  | 137 | 7 + 2 |
| `small/liars-fickle-relay` | 3647400630 | kept | 120 | 3,291 | 2,403 | 1,471 | 16 + 0 |
| `small/liars-flood-bytes` | 2301688711 | kept | 120 | 858 |  | 310 | 4 + 0 |
| `small/liars-flood-future` | 3723754588 | kept | 122 | 399 |  | 85 | 2 + 0 |
| `small/liars-flood-hashes` | 4073728893 | kept | 122 | 709 |  | 189 | 4 + 2 |
| `small/liars-forge` | 1168414260 | kept | 121 | 347 |  | 144 | 4 + 2 |
| `small/liars-forging-relay` | 1090809618 | kept | 120 | 2,930 | 2,245 | 1,786 | 13 + 0 |
| `small/liars-gerrymander` | 355198259 | kept | 156 | 3,055 | 1,706 | 1,370 | 15 + 0 |
| `small/liars-hoard` | 3840146940 | kept | 117 | 312 |  | 423 | 3 + 2 |
| `small/liars-mislead` | 2724207579 | kept | 118 | 551 |  | 195 | 3 + 0 |
| `small/liars-mute` | 440675952 | kept | 159 | 1,073 |  | 288 | 8 + 4 |
| `small/liars-pad+censor-all+junk+late+rejoin` | 1355137019 | kept | 114 | 861 |  | 305 | 5 + 2 |
| `small/liars-scheme` | 108594642 | kept | 94 | 277 |  | 225 | 4 + 3 |
| `small/liars-shy` | 3257514837 | kept | 154 | 966 |  | 417 | 7 + 3 |
| `small/liars-shy+parrot+rejoin` | 2514461028 | kept | 108 | 566 | 380 | 167 | 6 + 2 |
| `small/liars-silent` | 2452824258 | kept | 145 | 1,129 |  | 499 | 4 + 2 |
| `small/liars-slow` | 2962036999 | kept | 143 | 694 |  | 321 | 5 + 3 |
| `small/liars-slow+junk+rekey` | 3516827778 | kept | 113 | 340 | 370 | 231 | 3 + 2 |
| `small/liars-tardy` | 2500017779 | kept | 134 | 349 |  | 195 | 3 + 4 |
| `small/liars-two-faced+usurp+withhold-from-leader` | 4156968205 | kept | 113 | 497 |  | 251 | 7 + 4 |
| `small/liars-usurp` | 99344026 | kept | 134 | 400 |  | 198 | 5 + 0 |
| `small/liars-withhold-from-followers` | 1684547476 | kept | 126 | 507 |  | 315 | 3 + 0 |
| `small/liars-withhold-from-leader` | 2933802520 | kept | 121 | 458 |  | 114 | 2 + 0 |
| `small/liars-withhold-prepares` | 3941985329 | kept | 140 | 2,860 | 1,356 | 1,476 | 20 + 0 |
| `small/panel-crashes` | 1300095003 | kept | 98 | 617 |  | 184 | 11 + 0 |
| `small/panel-disks` | 555049832 | kept | 98 | 489 | 56 | 299 | 8 + 0 |
| `small/panel-mix` | 1886501223 | kept | 121 | 596 | 315 | 616 | 14 + 14 |
| `small/panel-pauses` | 1570690549 | kept | 98 | 546 |  | 400 | 9 + 0 |
| `small/panel-silence` | 885279268 | kept | 117 | 429 | 385 | 239 | 2 + 0 |
| `small/pbft-crashes` | 1285741777 | kept | 130 | 1,558 |  | 393 | 13 + 0 |
| `small/pbft-disks` | 3291397939 | kept | 134 | 1,367 | 505 | 331 | 11 + 0 |
| `small/pbft-mix` | 4249923426 | **broken**: `recovery` | 154 | 1,324 | 1,039 | 825 | 19 + 1 |
| `small/pbft-pauses` | 3575267957 | kept | 130 | 1,058 |  | 359 | 14 + 0 |
| `small/pbft-silence` | 2784071214 | kept | 153 | 1,660 | 1,353 | 917 | 21 + 0 |
| `small/raft-crashes` | 1617410278 | kept | 129 | 416 |  | 121 | 5 + 0 |
| `small/raft-disks` | 2282883157 | kept | 116 | 319 | 352 | 383 | 7 + 0 |
| `small/raft-mix` | 2687268537 | **broken**: `recovery` | 110 | 530 | 264 | 509 | 19 + 0 |
| `small/raft-pauses` | 2406554247 | kept | 117 | 397 |  | 280 | 4 + 0 |
| `small/raft-silence` | 1470233154 | kept | 115 | 814 | 743 | 394 | 2 + 0 |
| `small/sites-crashes` | 3602051382 | kept | 101 | 1,408 | 932 | 891 | 25 + 0 |
| `small/sites-mix` | 1605957349 | kept | 113 | 3,577 | 1,887 | 2,089 | 42 + 0 |
| `small/sites-switches` | 464646088 | kept | 100 | 1,763 | 909 | 1,339 | 31 + 7 |
| `small/switches` | 1342404111 | kept | 113 | 874 | 284 | 911 | 28 + 11 |
| `small/turncoats` | 2899842234 | kept | 121 | 431 | 460 | 259 | 2 + 0 |

On 2b56bf7. The `extra/` drills are not in the script. `sites-` has 19 validators on `wan5.toml` at 1,000/s, with harmed disks, liars in a mix, or
switches with six down. `mix-N` is a mix of 60 or 90 s on N validators. `49-light-` has 49 on 12 cores at 2,000/s.

| Drill | Seed | Verdict | Load | p99 | Steady p99 | Gap | Changes |
|---|---|---|---|---|---|---|---|
| `extra/49-light-panel` | 2215470617 | kept | 73 | 2,881 | 1,935 | 1,352 | 36 + 0 |
| `extra/49-light-turncoats` | 55168660 | kept | 71 | 2,924 | 3,183 | 1,242 | 8 + 0 |
| `extra/mix-10-scheme` | 2166693086 | kept | 64 | 242 | 169 | 289 | 20 + 30 |
| `extra/mix-13` | 982370873 | kept | 45 | 820 | 352 | 816 | 10 + 43 |
| `extra/mix-4` | 1795073636 | kept | 70 | 283 | 135 | 649 | 27 + 14 |
| `extra/mix-5-raft` | 2320714156 | kept | 68 | 337 | 40 | 802 | 25 + 21 |
| `extra/sites-hotstuff` | 2476755498 | kept | 166 | 1,158 | 802 | 689 | 0 + 9 |
| `extra/sites-mix-liars` | 3801781457 | kept | 127 | 1,188 | 951 | 789 | 56 + 15 |
| `extra/sites-most-down` | 3844855894 | kept | 135 | 1,331 | 1,518 | 773 | 10 + 3 |
| `extra/sites-panel-disks` | 1164821387 | kept | 131 | 1,187 | 679 | 948 | 32 + 0 |
| `extra/sites-pbft` | 3765776247 | kept | 133 | 1,290 | 1,135 | 801 | 19 + 0 |
| `extra/sites-raft` | 953959293 | kept | 165 | 2,378 | 976 | 1,879 | 9 + 0 |
| `small/history` | 1005484070 | kept | 165 | 797 | 800 | 223 | 6 + 0 |
| `small/hotstuff-busy` | 432967842 | kept | 131 | 133 | 138 | 451 | 0 + 3 |
| `small/hotstuff-overload` | 2946024792 | kept | 118 | 6,902 | 1,847 | 2,224 | 0 + 8 |
| `small/panel-busy` | 3415372578 | kept | 58 | 358 | 402 | 225 | 0 + 0 |
| `small/panel-overload` | 3396137961 | kept | 57 | 4,119 | 2,039 | 1,300 | 6 + 0 |
| `small/pbft-busy` | 1434516814 | kept | 70 | 594 | 614 | 309 | 1 + 0 |
| `small/pbft-overload` | 1844980178 | kept | 77 | 2,749 | 2,057 | 1,140 | 9 + 0 |
| `small/pruning` | 328888808 | kept | 87 | 2,287 | 75 | 403 | 26 + 16 |
| `small/raft-busy` | 4123435701 | kept | 172 | 538 | 163 | 131 | 0 + 0 |
| `small/raft-overload` | 2543118272 | kept | 160 | 3,323 | 2,052 | 630 | 4 + 0 |

On c22c568:

| Drill | Seed | Verdict | Load | p99 | Steady p99 | Gap | Changes |
|---|---|---|---|---|---|---|---|
| `small/liars-dead-relay` | 147406247 | kept | 27 | 649 | 777 | 344 | 6 + 0 |
| `small/liars-fickle-relay` | 4042085117 | kept | 34 | 436 | 435 | 219 | 3 + 0 |
| `small/liars-forging-relay` | 418769167 | kept | 38 | 443 | 446 | 260 | 5 + 0 |
| `small/liars-gerrymander` | 17612170 | kept | 41 | 879 | 603 | 381 | 8 + 0 |
| `small/liars-scheme` | 602753219 | kept | 33 | 260 |  | 215 | 3 + 6 |
| `small/liars-two-faced+usurp+withhold-from-leader` | 2774032813 | kept | 42 | 241 |  | 278 | 4 + 4 |
| `small/liars-withhold-prepares` | 2332945533 | kept | 41 | 816 | 585 | 630 | 5 + 0 |
| `small/panel-mix` | 2276575420 | kept | 34 | 263 | 33 | 542 | 15 + 7 |
| `small/panel-pauses` | 1363003173 | kept | 20 | 221 |  | 250 | 13 + 0 |
| `small/panel-silence` | 3568380384 | kept | 23 | 146 | 57 | 236 | 2 + 0 |
| `small/sites-crashes` | 283350215 | kept | 49 | 1,062 | 621 | 473 | 12 + 0 |
| `small/sites-mix` | 2088026487 | kept | 44 | 714 | 253 | 504 | 26 + 1 |
| `small/sites-switches` | 1981844284 | kept | 44 | 964 | 274 | 973 | 23 + 7 |

## Not checked

- Any small drill, the recovery and the upgrade on 983419e itself.
- Eight of the 24 `full/` drills: `pbft-crashes`, `pbft-disks`, `pbft-mix`, `switches-16-down`, `hotstuff-silence`, `raft-silence`, and scheming
  liars under `pbft` and `hotstuff`.
- Every `long/` drill. So no single kind of liar ran at 49, and no run showed that memory stays level under ten minutes of flooding.
- 49 validators with real syncs at the full load, or on separate machines. Liars, wrong clocks and slow disks on separate machines.
- Names on a network that prunes, and a recovery at more than seven validators.
- The Python client, the unit tests and the simulator's scenarios.
