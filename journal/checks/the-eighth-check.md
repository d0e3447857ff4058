# The check of the promises on the final code of 0.5.0

Made by a language model that wrote none of the validator's code. It read the requirements and `docs/concepts/promises.md`, and ran release builds
of ec7656e. Every run is listed.

**Six of the 24 drills at 49 validators on one machine break a limit on time, so the check does not pass as a whole. Everything else was kept, the run on separate
machines too.** No run showed two blocks at a height, a wrong outcome, a stale read, a lost transfer, a name that paid twice or a buffer over its cap.

| Runs | Kept | Broken |
|---|---|---|
| 19 separate machines, under all four protocols | 1 | |
| All 24 `full/` drills | 18 | 6 |
| All 74 `small/` drills | 74 | |
| Names and recoveries, `MIXED_SEEDS=81000..81020`, in the test profile | 20 | |
| The simulator, from seed 88,000,000: ordinary; improvised | 4,000; 3,500 | |

## What broke

Times are in ms unless marked. Each of these drills broke one line, and every transfer got its receipt.

- **Scheming liars, under all three Byzantine protocols.** The steady p99 was 2,362 under `panel`, 2,131 under `pbft` and 1,946 under `hotstuff`, against 1,000.
  [The known cause](what-the-large-drills-found.md#not-mended) is changes of leader. `hotstuff` lost only five rounds, so it may have another.
- **`panel-leader` and `switches`, at the start of the load.** In both logs, the first panel "did not prepare in time" within a second of the first votes, and a second change of view
  followed within 0.5 s. `switches` then had a gap of 736, against 500, before any switch was ordered. `panel-leader` had its leader killed on top of that backlog: 1,537 checks of
  waits failed, and the longest was 2,881, against 2,000. Why the first panel is late was not traced.
- **`switches-16-down`.** The eight validators that had missed 47 s voted up to 18.7 s after their return, against 10 s.
  **The drill then waited about 97 s more until all said that they were ready,** which no line limits. Commits went on, and the logs show nothing in that time.
  The drill was run once more, only to ask `/readyz` why. It broke again, at 10.03 s, but all were ready about 2 s later. Validators that already voted said `behind`, by up to 400 blocks.
  So the long wait was probably slow catching up on a full machine, but that is not shown.

## The promises, and what checked each

| Promise | Checked in the record by | Verdict |
|---|---|---|
| A commit has a certificate | `certified` | Kept |
| It is on a quorum's disks before any acknowledgement | `durable`, across five power cuts of all machines | Kept |
| One block at each height, across switches | `one-chain`, `switches`, `switchyard audit` | Kept |
| A read at a height is the same everywhere; a validator that is behind says so | `same-state`, `real-time` | Kept |
| Commits go on while a quorum is well | `progress` | Commits went on in every run. **Five drills broke a tighter limit.** |
| With no quorum, commits stall | `stalls`; on separate machines, the receipts in each second | Kept |
| Buffers stay under the cap | `memory` | Kept |
| An id settles once; only owners move money; a refusal is true | `ledger`, `refusals` | Kept |
| A name, and each line of a file, pays once | A script beside the drill; the model of the seeded runs | Kept |
| An old, empty or damaged disk catches up before it votes | `recovery`, `durable`, the logs | None voted too soon. **One drill broke the limit of 10 s.** |
| The members can recover from too many lost disks, with every receipt | The runbook, under load; the seeded runs | Kept |
| Overload is answered `busy`; a failed write stops cleanly; nothing else stops a validator | `progress`, `survival`, exit statuses and logs | Kept |

## On separate machines

The network, load and seed were those of [the seventh check](the-seventh-check.md#the-run): 19 validators on as many one-core machines at five sites,
1% loss each way, and 2,000 transfers/s for 560 s. The last faults came sooner, so that all fell under load. **Every line was kept.**

| Second | Protocol | Faults, one after another |
|---|---|---|
| 15 to 78 | `panel` | The leader loses power; six do; six are cut off; **all lose power** |
| 117 to 167 | `pbft` | The leader loses power; six do; nine are cut off from ten; **all lose power** |
| 191 to 230 | `hotstuff` | Six lose power; six hear the others and are not heard; **all lose power** |
| 265 to 317 | `raft` | The leader loses power; nine do, with the leader; nine with the leader are cut off; **all lose power** |
| 332 to 339 | `raft` to `panel` | Four lose power just before the switch, which needs 16 |
| 349 to 397 | `panel` | A machine is destroyed, and an empty one takes its place |
| 428 to 445 | `panel` | **All lose power, seven return with no data, and the members recover** |
| 492 to 511 | `panel` to `pbft` | Four lose power; a last switch |

| | |
|---|---|
| Transfers; receipts | 1,119,991; all of them |
| p50; p99; longest wait, while a quorum was well | 234; 2,203; 5,929 ms, of 10,000 allowed |
| Longest gap while a quorum was well | 1,627 ms, of 5,000 allowed |
| View changes; lost rounds; turns of the backstop | 57; 5; 0 |
| Quorums brought by relays; of a narrow panel | 29,386; 4,008 |
| Buffered; resident, at most | 16 MB; 248 MB |
| A restarted validator; the replaced machine; the last in the recovery, voted after | 4.7 s at most; 6.2 s; 15.3 s |
| `switchyard audit` | All 19 agree on 22,753 blocks |
| Names; lines; runs of the commands | 280; 69,657; 1,037, of which 165 were killed. None paid twice. |
| Answers that agree with the statements; saved receipts that verify | All 219,219; all 419 |

- The seventh check's failure is gone. The switch out of `raft` waited 6 s, and the backstop took no turn.
- The recovery kept block 17,231, the highest that any validator had sealed, four above the highest certificate.
- `record` cannot check `stalls`. When nine were cut off from ten under `pbft`, 63 receipts came in the second that began about 0.3 s after the cut, and none in
  the next seven. Their transfers were under a second old, so they may have been in flight, but the record was not kept to show it. All 63 are in the chain.
- No validator stopped by itself or logged an error. The destroyed machine's last 80 s of log were lost.

The scripts were first tried on seven validators on one machine, with kills and a recovery, and so was the switch that waits. Both trials kept every line.

## At 49 validators

They ran one at a time on 32 cores, with the folders in memory, and other work ended or paused. The first nine have seeds of earlier runs, and the rest new ones.
The *steady* p99 leaves out the 5 s after a fault. *Gap* is the longest time without a receipt. *Changes* are view changes + lost rounds.

| `full/` | Seed | Verdict | p99 | Steady p99 | Gap | Changes |
|---|---|---|---|---|---|---|
| `panel-crashes` | 2344786578 | kept | 3,525 |  | 915 | 14 + 0 |
| `panel-liars-scheming` | 820280063 | **broken**: `progress` | 2,303 | 2,362 | 1,037 | 22 + 0 |
| `panel-leader` | 2126961158 | **broken**: `progress` | 1,780 | 216 | 774 | 3 + 0 |
| `raft-leader` | 3628264945 | kept | 612 | 684 | 273 | 2 + 0 |
| `switches` | 3016826798 | **broken**: `progress` | 1,234 |  | 736 | 5 + 0 |
| `raft-silence` | 824623628 | kept | 728 | 460 | 707 | 1 + 0 |
| `switches-16-down` | 1855831309 | **broken**: `recovery` | 741 | 368 | 434 | 6 + 4 |
| `panel-mix` | 1999822141 | kept | 5,152 | 1,258 | 578 | 21 + 0 |
| `hotstuff-silence` | 138927820 | kept | 1,185 | 718 | 518 | 0 + 3 |
| `pbft-liars-scheming` | 3248586112 | **broken**: `progress` | 2,620 | 2,131 | 655 | 89 + 0 |
| `hotstuff-liars-scheming` | 326365135 | **broken**: `progress` | 1,750 | 1,946 | 476 | 0 + 5 |
| `pbft-leader` | 1159083542 | kept | 582 |  | 479 | 2 + 0 |
| `hotstuff-leader` | 45958928 | kept | 409 |  | 290 | 0 + 2 |
| `panel-disks` | 2199148867 | kept | 712 |  | 393 | 6 + 0 |
| `turncoats` | 632583664 | kept | 383 | 351 | 187 | 2 + 0 |
| `panel-liars-mixed` | 2388550863 | kept | 733 | 389 | 488 | 1 + 0 |
| `panel-silence` | 3370937031 | kept | 1,296 | 495 | 643 | 16 + 0 |
| `overload` | 1435385721 | kept | 610 | 282 | 598 | 2 + 0 |
| `switches-with-kills` | 2400486530 | kept | 1,684 | 573 | 1,129 | 25 + 7 |
| `pbft-crashes` | 2203509549 | kept | 3,635 |  | 623 | 8 + 0 |
| `pbft-disks` | 1973547734 | kept | 465 |  | 318 | 5 + 0 |
| `pbft-liars-mixed` | 2456939016 | kept | 603 | 359 | 484 | 1 + 0 |
| `hotstuff-liars-mixed` | 3332810129 | kept | 625 | 404 | 453 | 0 + 2 |
| `pbft-mix` | 1187768653 | kept | 3,113 | 1,563 | 776 | 19 + 0 |

`panel-mix` and `hotstuff-silence` have [both passed and failed](what-the-large-drills-found.md#not-mended) with these seeds, so one pass does not show that they are mended.

## The small drills

All were kept, beside a soak, builds and the simulator. Their seeds:

`history` 2325008671, `hotstuff-busy` 3630260414, `hotstuff-crashes` 1766311156, `hotstuff-disks` 698981372, `hotstuff-loss` 4205051875,
`hotstuff-mix` 738939855, `hotstuff-overload` 1643699405, `hotstuff-pauses` 3727591062, `hotstuff-silence` 339817870, `liars-beg` 1721884342,
`liars-boast` 347861772, `liars-censor` 122098226, `liars-cheat-clients` 2915489208, `liars-dead-relay` 3728544555, `liars-deaf` 3424418430,
`liars-echo` 3473796332, `liars-equivocate` 1742191156, `liars-false-plan` 1280381597, `liars-fickle-relay` 2947360751, `liars-flood-bytes` 4142624207,
`liars-flood-future` 1851322606, `liars-flood-hashes` 4047062250, `liars-forge` 1711896749, `liars-forging-relay` 838451586, `liars-gerrymander` 31899162,
`liars-hoard` 4004327266, `liars-misdeal` 1353583207, `liars-mislead` 392929589, `liars-mute` 3309415623, `liars-nearby` 424823111,
`liars-pad+censor-all+junk+late+rejoin` 1965519130, `liars-scheme` 1804326910, `liars-short-deal` 3057339952, `liars-shy+parrot+rejoin` 1775724654,
`liars-shy` 2665577258, `liars-silent` 3505216644, `liars-slow+junk+rekey` 2156158062, `liars-slow` 1858663309, `liars-tardy` 1397926487,
`liars-two-faced+usurp+withhold-from-leader` 2400779924, `liars-usurp` 300268179, `liars-withhold-from-followers` 2130456827,
`liars-withhold-from-leader` 4179503380, `liars-withhold-prepares` 1348068858, `panel-busy` 3258896909, `panel-crashes` 75378989, `panel-disks` 2030910813,
`panel-loss` 763402696, `panel-mix` 354855637, `panel-overload` 3236964750, `panel-pauses` 2717539257, `panel-silence` 418975869, `pbft-busy` 2627047968,
`pbft-crashes` 3041261192, `pbft-disks` 816244791, `pbft-loss` 718758000, `pbft-mix` 4286657630, `pbft-overload` 1334649343, `pbft-pauses` 1871789830,
`pbft-silence` 2950273190, `pruning` 1451696349, `raft-busy` 2886500275, `raft-crashes` 1513697458, `raft-disks` 934797625, `raft-loss` 98901957,
`raft-mix` 710347542, `raft-overload` 2827907861, `raft-pauses` 1565513281, `raft-silence` 708530995, `sites-crashes` 1899534479, `sites-mix` 1406080464,
`sites-switches` 349694022, `switches` 4262113673, `turncoats` 3276294485.

## Changed tests, read a second time

The drill and its limits have not changed since the seventh check.

| Change | As strict as before? |
|---|---|
| `a_restart_gives_no_second_vote_in_a_term` (07b95f3) | Yes. A new leader now sends one more note, so the request for a vote is the last but one. The assertion is the same. |
| `old_names.rs` | Stricter. Three cases that took a new name on too few peers' word must now refuse it. |
| `trickling.rs` | Yes. The old case keeps its load and its limit of 60 s. |

## Not checked

- The `long/` drills, and more than 49 validators.
- On separate machines: 49 validators, 20,000 transfers/s, liars, wrong clocks, slow disks, pruning, and a recovery that accepts a loss or runs under `raft`.
- The bound on liars' delay, sizes of receipts, members' shares, evidence, admission of clients, data of 0.4.0 and the Python client. They rest on the tests that `docs/concepts/promises.md` names.
