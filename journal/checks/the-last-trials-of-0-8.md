# The last trials of 0.8.0

Models that wrote none of the code tried it on real processes, on one crowded machine. This follows [the earlier trials](trying-0-8.md). Each find has a file under `bugs/`, or is a part of one.
Every tester of the fixes found new bugs, so more remain.

## Before the last fixes

These ran on commit 2de215ea.

| Part | What ran | Finds |
|---|---|---|
| A record against the promises | 269,161 answers in 24 runs under all four protocols, with 299 power cuts and 55 recoveries. Three runs had 19 validators, and seven had liars. | 3, and a stall that was seen once |
| Recoveries and the archive | 161 recoveries under load, 31 restorations from an archive, and 290 returns from old disks | 2, of which earlier fixes had caused 1 |
| Clients and adapters | 19,505 payments through adapters with TLS, standbys and 7 losses; 48 feeds and statements on slow lines | 5, of which earlier fixes had caused 3 |

## After them

| Fixes | Finds | Caused by those fixes |
|---|---|---|
| What a loss keeps, and catching up | 5 | 2 |
| The adapter and ISO 20022 | 6 | 5, all by a pacs.008's second hold, which was undone |
| The ledger, paying and `status` | 3, and 3 small ones | 1, by a fix to the adapter's status |
| The archive and reads | 3 | 1 |
| The mends of all those | 4 | 1, whose fix was undone |

## The scripts of earlier bugs

The 150 scripts that showed the bugs of 0.7.0 ran once on commit 61c7938e, and 147 passed.

- A pacs.008 whose accept a loss has undone needs a new UETR. That is a known issue.
- The script for a newcomer's number stops at a refusal, since version 3 now admits nobody after such a loss. A copy that first activates version 4 passes.
- The script for undone newcomers expects a leaver to get its seat back in a loss, which version 4 prevents. A copy that expects the remaining members passes.

Of the scripts for older releases' bugs, 102 ran on commit 1e45fd62, and 101 passed. The script of two rivals ran out of its 15 minutes after 11 of its 12 races, each of which had one winner. The 8 that need a patched liar did not run.

## The tests on two cores

`cargo test --workspace` passed all its 2,423 tests on commit 2de215ea in 51 minutes, confined to two cores. It was not repeated on a later commit.

## A failure under load

One run of `.ci/run` stopped at `a_narrow_panel_and_its_relays_survive_liars_among_them_and_the_death_of_the_leader`, which saw no receipt for 8 s. The load average was near 200 on 32 cores, and a consensus thread had paused for 0.9 s. The test is unchanged, and we did not trace it further.

## A test that chose its call by chance

A later run stopped at `a_call_that_is_told_of_a_pause_that_does_not_stop_its_lines`, on a quiet machine. It changed the record's last call with a reject, and expected the checker not to excuse it.
Some rejects are linked to a payment, which a pause rightly stops. We infer that the last one was, since the record was not kept. The test now takes a reject that stands alone, and its assertion is unchanged.
A model that had not written the change judged it as strict.

## A drill that did not know of kept freezes

One of 16 repeats of that test's drill broke `ledger`. Its loss had come between a freeze and its unfreeze, and the decision listed the freeze as kept. The validators were right, and the drill's replay did not know that a loss keeps freezes.
The record now lists the decision's freezes, and the replay applies them. It takes them from the decision, so the drill does not check that the decision keeps the right ones.
