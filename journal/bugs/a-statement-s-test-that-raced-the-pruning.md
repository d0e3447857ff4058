# A statement's test that raced the pruning

**Problem.** The expected failure `an_entry_has_only_its_true_uetr_although_its_hold_is_pruned_and_its_letter_is_lost` panicked for another reason, in one full run and in one of 12 runs by itself. Its statement got `too_old`.

**Cause.** The test needs two holds' blocks pruned, and the later blocks kept. But its validators went on pruning after a second, so a snapshot that fell among the later blocks took the statement's first block too. `too_old` was then the true answer.

**Change.** Once the holds are pruned, the validators restart without pruning. No assertion has changed. Both tests with this set-up then passed 24 of 24 runs.
