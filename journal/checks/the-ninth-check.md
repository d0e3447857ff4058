# The check of the promises on 052d5ac and e8c0a90

Made by a language model that wrote none of the code or its tests. It read the requirements and `docs/concepts/promises.md`, and ran builds
of 052d5ac until a simulated run stalled. It went on with e8c0a90, the final code, which mends that stall by one condition in `raft`.
No drill ran twice on one commit, and every run is listed.

**The check does not pass as a whole. On e8c0a90, `small/panel-overload` broke a limit on time. On 052d5ac, six of the 24 drills at 49 validators did,
and the mend does not touch them. The mend may also leave a like stall open.** The run on separate machines kept every line.
No run showed two blocks at a height, a wrong outcome, a stale read, a lost transfer, a name that paid twice or a buffer over its cap.

| Commit | Runs | Kept | Broken |
|---|---|---|---|
| e8c0a90 | 19 separate machines, under all four protocols | 1 | |
| e8c0a90 | `small/` drills: the 36 not yet run, and the six others of `raft` again | 41 | 1 |
| e8c0a90 | `full/raft-leader` and `full/turncoats` again | 2 | |
| 052d5ac | The simulator, ordinary, from seed 99,000,000 | 2,399 | 1 |
| 052d5ac | The simulator, improvised, from the same seed | 2,500 | |
| 052d5ac | All 24 `full/` drills | 18 | 6 |
| 052d5ac | 38 of the 74 `small/` drills | 38 | |
| 052d5ac | Names and recoveries, `MIXED_SEEDS=91000..91020`, in the test profile | 20 | |

## An overload that broke, on e8c0a90

`small/panel-overload`, seed 1582526261, broke `progress`: 4,844 of 85,581 checks failed. The longest wait that counts was 17.3 s, against 10.
One of 62,332 transfers got no receipt. It floods ten validators that share one core. They committed 1,343 transfers/s in the flood, changed view 12 times,
and were still behind the ordinary load 20 s after it. In the eighth check the figures were 3,142 transfers/s and a longest wait of 7.0 s.

The cause is not known. The drill runs no `raft`, so it is not the mend. Simulator seeds ran beside it throughout and may have slowed that core.
They also ran beside most of `pbft-overload`, which was kept. `full/overload` has become slower too, on a quiet machine. The drill was not run again.

## A stall at the switch out of raft, on 052d5ac

`scripts/simulate.sh --seed 99001291 --trace messages` repeats it. Four validators switch from `raft` to `pbft`, and validator 0 is a turncoat.

| Second | Event |
|---|---|
| 4.658 | Validators 0, 1 and 3 have sealed the epoch's last entry, number 17 of term 5 |
| 4.659 | Only the liar has the certificate so far. It sends a rival entry 13, of term 100. Validators 2 and 3 adopt it, since it ranks higher |
| 4.661 | All lose power. The liar's certificate was not on its disk, so nobody has it |
| 4.8 to 5.2 | All hold the certificate of the true entry 15. Validators 2 and 3 keep the rival as their log, although it can never commit |
| 16 to 46 | The liar is cut off, and the three honest validators are well. They are enough to leave the epoch, but commit nothing |

Validator 1 has the true log, and is refused votes for it. Validators 2 and 3 win terms with a log that does not extend the certified chain. `on_certified` in
`crates/consensus/raft/src/server.rs` took the certified entry as the log only if it ranked higher, so nothing dropped the rival.

The lie came before any honest validator had left the crash epoch, so it can be argued to be outside what is assumed. But a certificate of the switch had formed, the seeded runs
allow lies from then on, and `docs/concepts/promises.md` says that the sealers make a lost certificate again. The Raft module had not changed since the eighth check.

The simulator also called seed 99000601 "never ended", after 600 s by the wall clock, for most of which the drills had it paused. Run alone, it passed in 92 s, and is counted as kept.

### The mend, read a second time

e8c0a90 also takes the certified entry as the log if the log reaches no further. **That cannot alter a run without a liar.** It matters only for a log of a later
term than the certified entry that is no longer. An entry has a certificate of its own only if a majority acknowledged it in its own term. So every later
leader holds it, and every entry of a later term lies beyond it. Lost disks beyond what the protocol allows are outside this argument.

**It drops only a false log that the certified chain has caught up with.** One that forks below the certified entry and reaches beyond it is kept, and could stall the switch
in the same way. This is read from the code, and was not run. `docs/concepts/promises.md` now admits it. The seeds on the mended code are
[its author's runs](../bugs/two-stalls-at-a-pilots-end.md), not this check's.

## Large drills that broke, on 052d5ac

Each broke only `progress`, and every transfer got its receipt.

| `full/` | What broke | In [the eighth check](the-eighth-check.md) |
|---|---|---|
| `pbft-liars-scheming` | 35 checks. The steady p99 was 7,639 ms, against 1,000, and the longest wait 11.4 s, against 10 | 2,131 ms |
| `hotstuff-liars-scheming` | The steady p99 was 1,276 ms | 1,946 ms |
| `panel-liars-scheming` | The steady p99 was 1,005 ms | 2,362 ms |
| `panel-mix` | 5,140 transfers waited over 10 s while a quorum was well | Kept |
| `pbft-crashes` | 188 did | Kept |
| `panel-crashes` | 10 did | Kept |

**The last three had longer outages than before, and so larger backlogs.** The drill kills validators one after another, and that has become slower. Killing all 49 and starting
them a second later took 3.8 s, not 1.4 s. The same steps of `panel-mix` took 18 s, not 10 s. [Ordinary pages](../decisions/huge-pages.md) may make a process slower to end. That was not tested.

`panel-leader`, `switches` and `switches-16-down` broke in the eighth check, and are now kept. `overload` is kept but slower: its steady p99 went from 282 to 2,565 ms, and it
committed 28,155 transfers/s in the flood, not 39,921.

## The promises, and what checked each

| Promise | Checked in the record by | Verdict |
|---|---|---|
| A commit has a certificate | `certified` | Kept |
| It is on a quorum's disks before any acknowledgement | `durable`, with power cuts on separate machines | Kept |
| One block at each height, across switches | `one-chain`, `switches` | Kept |
| A read at a height is the same everywhere; a validator that is behind says so | `same-state`, `real-time` | Kept |
| Commits go on while a quorum is well | `progress`; the simulator | **One simulated stall, since mended. Seven drills broke a limit on time.** |
| With no quorum, commits stall | `stalls`; on separate machines, the receipts in each second | Kept |
| Buffers stay under the cap | `memory` | Kept |
| An id settles once; only owners move money; a refusal is true | `ledger`, `refusals` | Kept |
| A name, and each line of a file, pays once | A script beside the drill; the model of the seeded runs | Kept |
| An old, empty or damaged disk catches up before it votes | `recovery`, `durable` | Kept |
| The members can recover from too many lost disks | The seeded runs; the runbook, under load | Kept |
| Overload is answered `busy`; a failed write stops cleanly; nothing else stops a validator | `progress`, `survival` | Kept, but **one overload was followed by waits over the limit** |

## On separate machines, on e8c0a90

The network, load and seed were those of [the seventh check](the-seventh-check.md#the-run): 19 validators on as many one-core machines at five sites,
1% loss each way, and 2,000 transfers/s for 560 s. Such machines vary in speed, so the times are rough. **Every line was kept.**

| Second | Protocol | Faults, one after another |
|---|---|---|
| 20 to 78 | `panel` | One loses power; six do, with the leader; six are cut off; **all lose power** |
| 115 to 168 | `pbft` | One loses power; six do; nine are cut off from ten; **all lose power** |
| 192 to 231 | `hotstuff` | Six lose power; six hear the others and are not heard; **all lose power** |
| 271 to 317 | `raft` | The leader loses power; nine do, with the leader; nine with the leader are cut off; **all lose power** |
| 332 to 339 | `raft` to `panel` | Four lose power just before the switch, which needs 16 |
| 349 to 398 | `panel` | A machine is destroyed, and an empty one takes its place |
| 436 to 450 | `panel` | **All lose power, seven return with no data, and the members recover** |
| 501 to 518 | `panel` to `pbft` | Four lose power; a last switch |

| | |
|---|---|
| Transfers; receipts | 1,119,969; all of them |
| p50; p99; longest wait, while a quorum was well | 241; 2,847; 7,640 ms, of 10,000 allowed |
| Longest gap while a quorum was well | 1,018 ms, of 5,000 allowed |
| View changes; lost rounds; turns of the backstop | 51; 10; 0 |
| Buffered; resident, at most | 20 MB; 187 MB |
| A restarted validator; the replaced machine; the last in the recovery, voted after | 3.8 s at most; 4.9 s; 11.6 s |
| `switchyard audit` | All 19 agree on 22,520 blocks |
| Names; lines; runs of the commands | 280; 69,657; 1,037, of which 157 were killed. None paid twice. |
| Answers that agree with the statements; saved receipts that verify | All 215,326; all 426 |

- The single cuts under `panel` and `pbft` were meant for the leader, but the lead had moved by then. So the leader of `pbft` lost power only when all did.
- When nine were cut off from ten, 19 receipts came in the second of the cut, and none in the next seven.
- `recover propose` refused until it was given `--trust-answers`, as the runbook says. The recovery kept block 17,263, four above the highest certificate.
- No validator stopped by itself or logged an error. The destroyed machine's last 75 s of log were lost.

The scripts were first tried with 052d5ac on seven validators on one machine, with kills, names and a recovery, and so was a switch that waits. Both trials kept every line.

## At 49 validators

These are of 052d5ac. They ran one at a time on 32 cores, with the folders in memory and the eighth check's seeds. The machine was at least 99% idle before each. In samples every 6 s,
nothing but the drill and kernel workers used 15% of a core. The *steady* p99 leaves out the 5 s after a fault. *Gap* is the longest time without a receipt.
*Changes* are view changes + lost rounds. Times are in ms.

| `full/` | Seed | Verdict | p99 | Steady p99 | Gap | Changes |
|---|---|---|---|---|---|---|
| `panel-liars-scheming` | 820280063 | **broken**: `progress` | 1,026 | 1,005 | 570 | 1 + 0 |
| `panel-crashes` | 2344786578 | **broken**: `progress` | 7,821 |  | 811 | 12 + 0 |
| `panel-leader` | 2126961158 | kept | 575 |  | 390 | 3 + 0 |
| `switches` | 3016826798 | kept | 527 |  | 434 | 5 + 0 |
| `switches-16-down` | 1855831309 | kept | 807 | 470 | 833 | 5 + 4 |
| `panel-mix` | 1999822141 | **broken**: `progress` | 10,002 | 8,525 | 807 | 15 + 0 |
| `hotstuff-silence` | 138927820 | kept | 885 | 493 | 317 | 0 + 3 |
| `pbft-liars-scheming` | 3248586112 | **broken**: `progress` | 7,442 | 7,639 | 1,096 | 5 + 0 |
| `hotstuff-liars-scheming` | 326365135 | **broken**: `progress` | 1,442 | 1,276 | 516 | 0 + 4 |
| `raft-leader` | 3628264945 | kept | 838 |  | 451 | 2 + 0 |
| `raft-silence` | 824623628 | kept | 1,036 | 524 | 412 | 1 + 0 |
| `pbft-leader` | 1159083542 | kept | 534 |  | 366 | 2 + 0 |
| `hotstuff-leader` | 45958928 | kept | 440 |  | 194 | 0 + 1 |
| `panel-disks` | 2199148867 | kept | 565 |  | 411 | 6 + 0 |
| `turncoats` | 632583664 | kept | 370 | 363 | 121 | 2 + 0 |
| `panel-liars-mixed` | 2388550863 | kept | 422 | 389 | 216 | 1 + 0 |
| `panel-silence` | 3370937031 | kept | 896 | 458 | 665 | 4 + 0 |
| `overload` | 1435385721 | kept | 2,530 | 2,565 | 166 | 2 + 0 |
| `switches-with-kills` | 2400486530 | kept | 4,160 | 2,526 | 1,350 | 22 + 3 |
| `pbft-crashes` | 2203509549 | **broken**: `progress` | 9,488 |  | 1,271 | 8 + 0 |
| `pbft-disks` | 1973547734 | kept | 423 |  | 234 | 6 + 0 |
| `pbft-liars-mixed` | 2456939016 | kept | 767 | 396 | 360 | 1 + 0 |
| `hotstuff-liars-mixed` | 3332810129 | kept | 507 | 393 | 281 | 0 + 2 |
| `pbft-mix` | 1187768653 | kept | 3,893 |  | 484 | 9 + 0 |

Two ran again on e8c0a90 with the same seeds, and were kept. `raft-leader` had a p99 of 923 and a gap of 462, with a test on one core beside its start.
`turncoats` had a p99 of 455, a steady p99 of 403 and a gap of 112.

## The small drills

On 052d5ac, these ran four at a time beside the simulator, and were kept:

`hotstuff-crashes` 3160497542, `hotstuff-disks` 840826657, `hotstuff-loss` 1794301680, `hotstuff-mix` 3524836631, `hotstuff-pauses` 3591265971,
`hotstuff-silence` 3354526171, `liars-beg` 893468514, `liars-dead-relay` 3391216119, `liars-echo` 2025904810, `liars-false-plan` 3547102281,
`liars-fickle-relay` 3658236715, `liars-forging-relay` 1209753386, `liars-gerrymander` 873872910, `liars-misdeal` 1263402529, `liars-short-deal` 3788042064,
`liars-withhold-prepares` 2428650910, `panel-crashes` 1039554519, `panel-disks` 61105236, `panel-loss` 2092428210, `panel-mix` 1556084638,
`panel-pauses` 1003814362, `panel-silence` 1107837480, `pbft-crashes` 3673092552, `pbft-disks` 388226649, `pbft-loss` 789459656,
`pbft-mix` 1880066060, `pbft-pauses` 4120274818, `pbft-silence` 3184263907, `raft-crashes` 861494200, `raft-disks` 2318648085,
`raft-loss` 2427937660, `raft-mix` 3985001689, `raft-pauses` 2197119588, `raft-silence` 1798972711, `sites-crashes` 2789441575,
`sites-mix` 1033998512, `sites-switches` 2223544655, `switches` 3627842927.

On e8c0a90, these were kept. They ran in the same way, except that the `overload` and `busy` drills ran one at a time:

`history` 1495192167, `hotstuff-busy` 4039937042, `hotstuff-overload` 385402566, `liars-boast` 1361704367, `liars-censor` 42990362,
`liars-cheat-clients` 4113604994, `liars-deaf` 1490773524, `liars-equivocate` 418207258, `liars-flood-bytes` 713256270, `liars-flood-future` 1889191837,
`liars-flood-hashes` 3443607532, `liars-forge` 1351119686, `liars-hoard` 3802316848, `liars-mislead` 1999951304, `liars-mute` 1296927978,
`liars-nearby` 2786217877, `liars-pad+censor-all+junk+late+rejoin` 1376954548, `liars-scheme` 1281723404, `liars-shy+parrot+rejoin` 1409964506, `liars-shy` 3532273338,
`liars-silent` 613740156, `liars-slow+junk+rekey` 418262069, `liars-slow` 1478893446, `liars-tardy` 1092216191, `liars-two-faced+usurp+withhold-from-leader` 3175162223,
`liars-usurp` 3639834904, `liars-withhold-from-followers` 749892577, `liars-withhold-from-leader` 2213067244, `panel-busy` 1562941997, `pbft-busy` 1238467461,
`pbft-overload` 2267362458, `pruning` 346498661, `raft-busy` 1673597012, `raft-crashes` 1784586934, `raft-disks` 377166624,
`raft-loss` 2377086412, `raft-mix` 2851548079, `raft-overload` 2446435208, `raft-pauses` 1528934104, `raft-silence` 151994020,
`turncoats` 2020989424.

## Changes, read a second time

| Test | As strict as before? |
|---|---|
| `scenarios/pbft.rs` (49f1387) | Yes. More validators complain, as the new rule needs, and the assertions are the same or tighter. New cases pin the threshold on both sides. |
| `summonses.rs` (49f1387, 83a7f44) | Stricter. The liars get what a summons now needs, and the tests assert that their attack takes hold. |
| `a_leader_that_was_late_is_not_waited_for_again` (06d40ae) | Yes. The assertions are the same. With no vote to spare, only the doubt can skip the second turn. |
| The seeded mix (2013af9) | Yes. It first tries `--trust-answers`, so it accepts a loss less often. The model's checks are the same. |
| The gateway's test of 0.4.0 (18e6596) | Yes for unused names, with two more cases. A used name is now answered on purpose, and the answer is checked. |
| `peers/tests.rs` (d7efca7) | Yes. It pins the new cap. It waits 2,400 heartbeats for forgiveness, not 1,800, but after one more lapse. |
| The liar that ignores locks (d8fa17b) | Slightly looser, and right. It now rests in the three stretches where the suite already rests every other liar. No limit or assertion changed. It was read, not run. |

The product code of 06d40ae, 296f861, d7efca7, ba9a059 and 6a93492 showed no fault of safety. One weakness is argued, and was not run. Under `hotstuff`, liars that look fit
and do not vote count as votes to spare, so one hasty honest validator can then sink a round. That ends six rounds after a quorum.

## Not checked

- On e8c0a90: the simulator, the seeded names and recoveries, 22 of the `full/` drills and 32 of the `small/` ones.
- On separate machines: 49 validators, 20,000 transfers/s, liars, wrong clocks, slow disks, pruning, and a recovery that accepts a loss or runs under `raft`.
- The `long/` drills, and more than 49 validators.
- The bound on liars' delay, sizes of receipts, members' shares, evidence, admission of clients, data of 0.4.0 and the Python client. They rest on the tests that `docs/concepts/promises.md` names.

## Afterwards: the failed small drill on an idle machine

The author of the changes ran `small/panel-overload` with the same seed, on ec7656e and e8c0a90 in turn, to see whether the code had got worse. All four runs were kept.
That does not clear the failure above, which ran beside 24 threads of the simulator.

| | Longest wait, in ms | Committed a second in the flood |
|---|---|---|
| ec7656e | 8,733; 8,220 | 2,218; 2,355 |
| e8c0a90 | 5,969; 3,099 | 1,885; 936 |

So on one starved processor the final code waits less, and commits less of a flood. Why was not traced.

## Afterwards: the drills that seemed to have got worse

These runs were made to find a cause, with the same seeds, on an idle machine. All were kept, which clears no failure above.

| Drill | Build | Result, in ms | From killing all to starting all |
|---|---|---|---|
| `full/panel-crashes` | Validators of 052d5ac, and the client of ec7656e | Longest wait 7,925 | 3.8 s |
| | ec7656e | 6,491, where the eighth check had 3,752 | 1.5 s |
| | 052d5ac with huge pages | 6,763 | 1.5 s |
| `full/overload` | Validators of 052d5ac, and the client of ec7656e | Steady p99 340 | |
| | 052d5ac | Steady p99 286 | |

So the machine was slower than in the eighth check, and ordinary pages lengthen the outage by over 2 s. The slow run of `full/overload` did not recur.
