# `bench` hid what its replay had found

**Found by** the test `a_false_balance_that_was_taken_on_trust_is_caught_by_the_replay`, which failed once on a crowded machine, and then in 2 of 60 runs.

**Cause.** A report keeps ten examples of wrong answers, and the replay's come last. Ten failed proofs during the run left no room for them. The count and the exit status were right.

**Fix.** When two sets of findings are merged, the later one gets up to half of the places.

**Test.** `wrong_answers_during_a_run_leave_room_for_what_the_replay_finds` failed before the fix. The first test is unchanged, and then passed 150 runs of 150. Nobody else has tried the fix.

**Cost.** A report can show fewer of the earliest wrong answers.
