# The check of the promises on version 0.5

Made by a language model that wrote none of the validator's code. It read the requirements and `docs/concepts/promises.md`, and ran the drills on
301cef1. Later commits were not run. Every run is listed.

**The check does not pass. A recovery from backups can be impossible, and all ten drills at 49 validators break limits on time.** No run showed
two blocks at a height, a wrong outcome, a stale read, a lost transfer, a name that paid twice or a buffer over its cap. No network without
liars reached the backstop.

| Runs on 301cef1 | Kept | Broken |
|---|---|---|
| All 74 small drills | 74 | |
| 40 seeded runs of names and recoveries | 39 | Seed 61019 |
| 2 drills at 49 validators and 20,000 transfers/s, five times each | None | `full/panel-crashes`, `full/panel-liars-scheming` |
| 8 other drills at 49, once each | None | All, in `progress` or `complete` |

Times are in ms. The *steady* p99 leaves out the 5 s after a fault. *Gap* is the longest time without a receipt. *Changes* are view
changes + lost rounds. All drills used release builds.

## Failures

### A recovery from backups that end in a snapshot

`MIXED_SEEDS=61019..61020` fails `every_answer_agrees_with_the_model_under_mixed_faults`, and failed again when it was run to read its message.
Three of four validators restore copies of `data/` that were made file by file while they ran. Each then starts from a snapshot at
height 545, which is newer than its log, so its history starts at 546. `recover propose` asks for the block at each validator's height
(`Findings::gather`), and all answer `pruned`. It ends with "no validator answers with a block that it can prove", however often it is run.

The same happened by hand on the failed run's disks. Nothing wrong was said, but the manual promises that the members can restart the network.

**Mended after this check, in 4404524,** by the code's authors: `recover` now asks for the header and its certificate, which a snapshot has. Seed 61019 then passed, and a new
test recovers from a snapshot with no blocks. The check was not repeated on that commit.

### Two drills at 49 validators

These are the two that [the fifth check](the-fifth-check.md) left open, with the same options and seeds. Each broke `progress`, and no
other line, in all five runs. The fifth check kept the validators' folders in memory. Here all 49 shared one disk, and wrote up to 270 MB/s.

Other work shared the machine at first. So the drills were repeated, and then run three times in turn with release 0.4.0 as a control. *Idle*
is how much of the machine was idle just before.

| Run | Build | `full/panel-crashes`, seed 2344786578 | Idle | `full/panel-liars-scheming`, seed 820280063 | Idle |
|---|---|---|---|---|---|
| 1 | 301cef1 | **Broken**; p99 9,673 | Builds ran | **Broken**; steady p99 6,970 | Not measured |
| 2 | 301cef1 | **Broken**; 27,152 got no receipt | 96%, then builds | **Broken**; 18,310 | 65% |
| 3 | 0.4.0 | **Broken**; 283,367 got no receipt | 59% | **Broken**; 8,523 | 51% |
| 3 | 301cef1 | **Broken**; 147,714 got no receipt | 75% | **Broken**; 21,766 | 70% |
| 4 | 0.4.0 | **Broken**; p99 13,537 | 57% | **Broken**; 1,623 | 100% |
| 4 | 301cef1 | **Broken**; p99 10,047 | 76% | **Broken**; 5,843 | 100% |
| 5 | 0.4.0 | Kept; p99 4,651 | 100% | **Broken**; 2,855 | 100% |
| 5 | 301cef1 | **Broken**; p99 6,999, and 752 checks of waits failed | 100% | **Broken**; 9,373 | 100% |

- **Among scheming liars, 301cef1 was 2.6 to 3.6 times as slow as 0.4.0 in every pair.** The limit is 1,000. Each build faced its own drill's
  liars, which have gained new lies, so this does not show that the validator has become slower. In run 1 an honest leader committed 2,000 to
  7,000 transfers/s for four seconds, and replaced its panel three times. The cause was not traced.
- **After crashes, the machine clears the backlog too slowly.** It commits at most about 40,000/s, and less while validators restart.
- **The fifth check's breach of `recovery` is gone.** The slowest return took 3.3 to 4.1 s, against 6.5 to 9.6 s for 0.4.0.

### The drill cannot record past a recovery

`switchyard-drill record` broke `complete` with "no validator serves block 6595", in a trial on four validators. It asks for blocks without
`last_block`, which validators rightly refuse after a recovery. With `follow_at` giving the hash of its newest block, as it has
since 4404524, the same trial kept every line. No check was changed.

## The promises, and what checks each

| Promise | Checked in the record by |
|---|---|
| A commit has 33 of 49 signatures, or a majority in crash mode | `certified` |
| It is on a quorum's disks before any acknowledgement | `durable` and `stalls`. Only power cuts test the syncs. |
| One block at each height, across switches | `one-chain`, `switches` |
| A read at a height is the same everywhere; a validator that is behind says so | `same-state`, `real-time`, `stalls` |
| Commits go on with up to 16 faulty; with more they stall and are not wrong | `progress`, `stalls` |
| Buffers stay under the cap | `memory` |
| An id settles once; only owners move money; a refusal is true | `ledger`, `refusals` |
| An old, empty or damaged disk catches up before it votes; history is mended | `recovery`, `durable` |
| Overload is answered `busy`; a failed write stops cleanly | `progress`, `survival` |
| A name pays once; members can recover; nothing undone is shown; credits come in order; data of 0.3.0 opens whole | The model of the [seeded runs](#names-and-recoveries) |
| The bound on liars' delay, sizes of receipts, members' shares, wrong clocks, stalls of hours, evidence, admission of clients, data of 0.4.0 | **Not checked here.** They rest on the tests that `docs/concepts/promises.md` names. |

## Eight more drills at 49 validators

They ran once each, on one disk, and builds may have run beside them. All eight kept every line on safety. In `panel-leader`, `pbft-leader` and
`turncoats`, a validator that had been stopped was not ready within 70 s. In `pbft-leader` it logged that it voted after 3 s, but
`behind` was still being answered when the load ended. The cause was not traced. Commit e1491d8, which came later, mends one cause of slow catching up.

| Drill | Seed | Verdict | p99 | Steady p99 | Gap | Changes |
|---|---|---|---|---|---|---|
| `full/hotstuff-leader` | 3821180187 | **broken**: `progress` | 4,801 |  | 499 | 0 + 0 |
| `full/panel-disks` | 3652486566 | **broken**: `progress` | 17,985 | 16,386 | 637 | 8 + 0 |
| `full/panel-leader` | 2126961158 | **broken**: `complete`, `progress` | 1,424 | 504 | 575 | 4 + 0 |
| `full/panel-liars-mixed` | 648456186 | **broken**: `progress` | 1,856 | 1,221 | 888 | 1 + 0 |
| `full/pbft-leader` | 921746714 | **broken**: `complete` | 556 | 515 | 247 | 1 + 0 |
| `full/raft-leader` | 3628264945 | **broken**: `progress` | 1,450 |  | 997 | 2 + 0 |
| `full/switches` | 3016826798 | **broken**: `progress` | 14,050 | 11,530 | 560 | 11 + 0 |
| `full/turncoats` | 2075088546 | **broken**: `complete` | 713 | 570 | 307 | 3 + 0 |

## Names and recoveries

`crates/cli/tests/paying/mixed` runs four real validators through backups, lost disks, new keys, pruning and three recoveries. It ran in the
test profile. Of the seeds 61000 to 61039, all passed but 61019.

## The changed tests, read a second time

| Change | As strict as before? |
|---|---|
| Turns of the backstop count after the load too (793bfea) | Stricter |
| `client/tests/distrust/` (to 1702c6f) | Stricter: new conducts and tests, and no limit raised |
| `items_keep_their_layout`, `hostile_item` | Yes. Both cover the receipt's new field. |
| `payment_file/tests.rs` | Yes. Three cases changed because `1234,567` is now refused, and that has cases of its own. |
| The Python test of a frozen validator (4dcbff0) | Yes, for a running network. It no longer meets, by chance, a home that freezes before its first pulse. |
| The drill of 13 validators runs alone (2284a5e) | Its checks, load and seed are the same, but **its conditions are easier**. Nothing now shows that starved validators form no sites. That costs speed, and is no promise. |
| The drill waits for what it needs (b5e7180) | **No.** A censor had 6 s to lose its place and now has 36, and relays and panels get 30 s more. The 6 s were no promise, and the limit of 10 s on each wait stands. |
| `harness/src/nearby.rs` asks 128 validators (3cfca00) | Yes up to 128. Beyond, `bench` reads blocks and balances from the first 128 only, and still compares all. |
| A wiped validator beside a survivor (0039d15) | Yes. A later block must be empty, the same at both, and older than the loss of the quorum. |

## Two changes, read against the argument for progress

**Long turns (7216fef): sound.** The long turns are the multiples of k. Since k and the holders' stride share no factor with n, any f + 1 long turns
in a row have different holders, and one is honest. Since k > f, any f + 1 turns in a row still hold at most one long turn. At 49, k is 17 as before.

**Rationed summonses (d19c462): sound.** The argument uses only the backstop's own summons, which is not rationed, and votes that are repeated to
everybody. Up to 55 validators, even a liar's longest summons goes to all at once. The rota reaches every validator in the end.

But the backstop still sends its summons of f + 1 votes to everybody who has not answered. Among 1,000 validators that is the very flood which this
change removes from `pbft`, on the one path that the promise rests on. This was read, and not run.

## The small drills

Five ran at a time, beside builds, at load averages of 60 to 130. Only `small/liars-censor` reached the backstop. In `small/pruning`, 132,377 of
2,828,869 transfers got no receipt, and no line was broken.

| Drill | Seed | Verdict | p99 | Steady p99 | Gap | Changes |
|---|---|---|---|---|---|---|
| `small/history` | 1903026985 | kept | 497 | 531 | 177 | 6 + 0 |
| `small/hotstuff-busy` | 3174509057 | kept | 71 | 67 | 523 | 0 + 6 |
| `small/hotstuff-crashes` | 1758902388 | kept | 67 |  | 62 | 0 + 11 |
| `small/hotstuff-disks` | 2864268173 | kept | 48 | 57 | 93 | 0 + 16 |
| `small/hotstuff-loss` | 594619743 | kept | 628 | 408 | 331 | 0 + 6 |
| `small/hotstuff-mix` | 1291581637 | kept | 170 | 56 | 255 | 19 + 11 |
| `small/hotstuff-overload` | 303150032 | kept | 1,455 | 1,449 | 1,996 | 0 + 13 |
| `small/hotstuff-pauses` | 1000869681 | kept | 175 |  | 192 | 0 + 12 |
| `small/hotstuff-silence` | 2343055266 | kept | 88 | 54 | 208 | 0 + 22 |
| `small/liars-beg` | 1567866492 | kept | 713 | 806 | 448 | 2 + 0 |
| `small/liars-boast` | 1310455553 | kept | 87 |  | 69 | 2 + 0 |
| `small/liars-censor` | 2546676101 | kept | 139 |  | 113 | 5 + 1 |
| `small/liars-cheat-clients` | 1025973842 | kept | 105 |  | 125 | 2 + 0 |
| `small/liars-dead-relay` | 2027351438 | kept | 809 | 686 | 302 | 5 + 0 |
| `small/liars-deaf` | 3495856123 | kept | 188 |  | 380 | 3 + 2 |
| `small/liars-echo` | 2366413825 | kept | 703 | 747 | 357 | 2 + 0 |
| `small/liars-equivocate` | 2415205250 | kept | 157 |  | 124 | 3 + 1 |
| `small/liars-false-plan` | 2442637280 | kept | 1,781 | 2,180 | 1,132 | 5 + 0 |
| `small/liars-fickle-relay` | 1137230726 | kept | 774 | 677 | 547 | 5 + 0 |
| `small/liars-flood-bytes` | 943535540 | kept | 256 |  | 222 | 3 + 1 |
| `small/liars-flood-future` | 2029303554 | kept | 389 |  | 386 | 1 + 0 |
| `small/liars-flood-hashes` | 3485108439 | kept | 373 |  | 390 | 4 + 2 |
| `small/liars-forge` | 648918929 | kept | 102 |  | 54 | 4 + 4 |
| `small/liars-forging-relay` | 1629915565 | kept | 1,885 | 1,230 | 1,081 | 9 + 0 |
| `small/liars-gerrymander` | 2148191787 | kept | 965 | 646 | 456 | 3 + 0 |
| `small/liars-hoard` | 2970835553 | kept | 85 |  | 273 | 3 + 3 |
| `small/liars-misdeal` | 454914590 | kept | 1,755 | 994 | 514 | 3 + 0 |
| `small/liars-mislead` | 1859881786 | kept | 93 |  | 100 | 2 + 0 |
| `small/liars-mute` | 3751934507 | kept | 1,315 |  | 1,421 | 2 + 4 |
| `small/liars-nearby` | 3284074336 | kept | 79 |  | 69 | 2 + 0 |
| `small/liars-pad+censor-all+junk+late+rejoin` | 301541933 | kept | 272 | 276 | 200 | 3 + 3 |
| `small/liars-scheme` | 3375319372 | kept | 128 |  | 46 | 4 + 3 |
| `small/liars-short-deal` | 389693213 | kept | 794 | 908 | 344 | 3 + 0 |
| `small/liars-shy+parrot+rejoin` | 544090920 | kept | 67 | 60 | 51 | 3 + 3 |
| `small/liars-shy` | 2685897603 | kept | 606 |  | 804 | 3 + 5 |
| `small/liars-silent` | 3275867633 | kept | 154 |  | 259 | 3 + 1 |
| `small/liars-slow+junk+rekey` | 3262667209 | kept | 93 | 25 | 214 | 3 + 4 |
| `small/liars-slow` | 1852366697 | kept | 308 |  | 344 | 4 + 3 |
| `small/liars-tardy` | 4063213592 | kept | 229 |  | 154 | 2 + 2 |
| `small/liars-two-faced+usurp+withhold-from-leader` | 3275503010 | kept | 266 |  | 244 | 4 + 4 |
| `small/liars-usurp` | 3244359602 | kept | 175 |  | 219 | 2 + 0 |
| `small/liars-withhold-from-followers` | 1471696005 | kept | 187 |  | 184 | 3 + 0 |
| `small/liars-withhold-from-leader` | 3772571841 | kept | 287 |  | 101 | 1 + 0 |
| `small/liars-withhold-prepares` | 3109579287 | kept | 1,411 | 1,548 | 866 | 4 + 0 |
| `small/panel-busy` | 508969743 | kept | 159 | 132 | 461 | 0 + 0 |
| `small/panel-crashes` | 1018019446 | kept | 458 |  | 362 | 11 + 0 |
| `small/panel-disks` | 3142700528 | kept | 362 | 54 | 531 | 10 + 0 |
| `small/panel-loss` | 906179347 | kept | 986 | 663 | 951 | 10 + 0 |
| `small/panel-mix` | 1280261830 | kept | 338 | 20 | 289 | 14 + 0 |
| `small/panel-overload` | 2129709451 | kept | 3,998 | 1,765 | 1,097 | 6 + 0 |
| `small/panel-pauses` | 3505667317 | kept | 356 |  | 218 | 9 + 0 |
| `small/panel-silence` | 407914257 | kept | 393 | 230 | 284 | 2 + 0 |
| `small/pbft-busy` | 3599825077 | kept | 414 | 173 | 181 | 0 + 0 |
| `small/pbft-crashes` | 4225936877 | kept | 60 |  | 58 | 10 + 0 |
| `small/pbft-disks` | 3710660564 | kept | 56 | 43 | 152 | 9 + 0 |
| `small/pbft-loss` | 3128975797 | kept | 858 | 328 | 423 | 9 + 0 |
| `small/pbft-mix` | 2289994930 | kept | 127 | 48 | 251 | 18 + 6 |
| `small/pbft-overload` | 3728397618 | kept | 656 | 415 | 1,754 | 5 + 0 |
| `small/pbft-pauses` | 997587960 | kept | 209 |  | 156 | 9 + 0 |
| `small/pbft-silence` | 1807344713 | kept | 65 | 54 | 188 | 2 + 0 |
| `small/pruning` | 179516022 | kept | 5,650 | 3,104 | 474 | 31 + 13 |
| `small/raft-busy` | 2187145007 | kept | 611 | 141 | 370 | 0 + 0 |
| `small/raft-crashes` | 3274059036 | kept | 72 |  | 36 | 4 + 0 |
| `small/raft-disks` | 2488271004 | kept | 56 | 46 | 44 | 7 + 0 |
| `small/raft-loss` | 4049943084 | kept | 550 | 573 | 520 | 4 + 0 |
| `small/raft-mix` | 2387108194 | kept | 263 |  | 309 | 9 + 14 |
| `small/raft-overload` | 728670227 | kept | 6,854 | 3,780 | 1,571 | 4 + 0 |
| `small/raft-pauses` | 1051237509 | kept | 177 |  | 240 | 4 + 0 |
| `small/raft-silence` | 261189518 | kept | 144 | 63 | 250 | 2 + 0 |
| `small/sites-crashes` | 4241625732 | kept | 1,797 | 752 | 862 | 15 + 0 |
| `small/sites-mix` | 1600882953 | kept | 900 | 845 | 560 | 27 + 0 |
| `small/sites-switches` | 1787528878 | kept | 1,443 | 698 | 920 | 26 + 2 |
| `small/switches` | 1995446387 | kept | 650 | 347 | 560 | 24 + 6 |
| `small/turncoats` | 3014437407 | kept | 319 | 275 | 57 | 1 + 0 |

## Not checked

- **Separate machines**, and so power cuts, partitions and a replaced machine. Time ran out.
- The other `full/` drills, every `long/` drill, and more than 49 validators.
- The Python client, the unit tests and the simulator.
