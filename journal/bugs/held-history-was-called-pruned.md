# Held history was called pruned

**Found by** three models, testing statements, storage and the clients.

**How it showed.** With two archives among four validators, 26 of 30 statements exited 1 with `pruned`. One liar's unsigned `pruned` ended
`balance` and `credits` while the others restarted. Where each validator had a gap in another place, statements failed at random.

**Cause.** A read gave up on its last f attempts after a quarter of a second, and then made `Pruned` of any one refusal. Python waited for its
timeout, and then did the same with f + 1. A page of movements needed witnesses that each held all of it.

**Fix.** `pruned` counts only when signed, and is final only when every validator has answered. If f + 1 say it and another is silent, the error
is `MaybePruned`, which is exit 3. A name's first result is still given then. So `--only-refused` goes on too, which a testing model found stopped by one dead validator. A page of movements is halved until its witnesses hold it.
`Wrong` had the same flaw, since one liar's false answer gave exit 1 while the others were down. It now takes f + 1 false answers.

**Tests.** In `distrust/reads.rs`: `a_slow_archive_is_waited_for_and_a_silent_one_leaves_the_matter_open`, `liars_that_answer_alone_give_no_final_error`
and `movements_are_read_although_no_witnesses_hold_all_their_blocks`. Two tests demanded the bug, by expecting `pruned` beside a frozen validator:
`behind_pruned_and_not_found_differ` and Python's `test_pruned_stands_only_once_all_say_so`. Each now demands `pruned` when all say so, and "not now" otherwise.

**Cost.** A read of pruned history takes its whole timeout while a validator is frozen, and is exit 3 while any is down. `Question` has a new call, `get_height_at`.
