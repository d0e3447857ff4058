# The thirteenth check

These are the results as they came, from models that wrote none of the code. They ran release builds as separate processes, on one busy machine.

## Before the fourth group of fixes

Three testing models found 16 bugs in f39e518. Five of them paid twice. One testing model checked records of clients against every promise, with a checker that shares no code with the product.

| Run | Answers | Lines that broke |
|---|---|---|
| `panel`: disks and a loss; pruning; a liar | Not printed; 142,354; 90,383 | None |
| `pbft`: clocks and lines; clocks and a loss; a liar | 74,460; 139,563; 93,822 | None |
| `hotstuff`: a liar; clocks and a loss; long streams | 67,983; 73,633; 99,052 | None |
| `raft`: disks and a loss; clocks | 79,447; 94,218 | None |
| `raft`: disks and cuts | 106,961 | Progress: no block for 6.4 s beside a well quorum |
| Narrow lines, four runs | 299,105 | The order of 17 streams in 962, and limits on time in three runs |
| `panel` among 13 | 68,300 | Only coverage: no panel was narrow |
| An upgrade from 0.5.0 | 96,743 | 49 answers. The testing model put them down to blocks of the old release, which the checker judges by the new rules. |

## The fixes

Each group went to a new testing model, and every one of the first six found bugs: 16 in all, about half of them made by the fixes. Their checked records of about 650,000 answers held, but for an upgrade run whose flags, as far as they were read, concern blocks of 0.5.0.
Two more runs, made before [the timer on a batch's order](../bugs/a-stream-overtaken-on-a-narrow-line.md) was removed, reordered streams and stalled on an overloaded machine.

Folders of 0.5.0 and of f39e518 opened under all four protocols, with every validator voting.

## The tests

A full run of the tests beside eight other jobs, at a load of 167 on 32 cores, failed two drills. Validators paused for up to 2 s. One of the two was repeated on starved cores, where it failed on the builds before and after the fixes alike.

The mixed test failed once, since it waited for a validator with undone keys to stay up. Such a validator now halts, as it should, so the test demands that.

A second reader asked for a tighter bound in `the_load_does_not_shrink_for_good_after_a_full_lines_path_has_grown`. With 20 s in place of 40 it failed, so it keeps its first bound. The expected failure beside it demands 12 s.

## Later testing models

One tried the order of batches without a timer, in 11 drills and 110 phases of faults, and found nothing. Another had a quarter of an hour for the last mendings of recoveries, and found [two](../bugs/a-suspended-survivor.md) [bugs](../bugs/a-slow-payer-at-a-switch.md).
It also repeated `a_survivor_that_was_cut_off_and_never_restarted_calls_nothing_settled`, which had failed once. That failed 1 run in 76 on a debug build that may have lacked the fix, and none of 120 on a release build with it.

No testing model has had the mendings of the first six testing models' finds in names, clients, lines and snapshots, or the undoing of withdrawals.
