# One payer that was out of names held up a whole file

**Found by** a model that ran the script of an older bug again. It had passed on release 0.7.0.

**How it showed.** Two rival files shared a payer that was out of names, and neither paid anything until midnight. Nor did a file without a rival.

**Cause.** Since [an earlier fix](a-payer-out-of-names-was-passed-over.md), a list pays nothing until it has claimed every payer, and a claim needed a name.

**Fix.** From version 4 on, an account that is out of names has 2,000 spare ones a day, for claims alone. Rivals meet there as at any payer. The winner pays its other lines, and the rest after midnight.

**Test.** `an_account_that_is_out_of_names_has_spare_ones_for_claims_alone` also shows the fault in version 3. `an_account_that_is_out_of_names_is_told_so_and_stops_nobody_else` runs the command.

**The loser was left undecided.** It learnt of its loss only from a payment of the winner at the payer that they share, which came after midnight. The test had been weakened to accept that.
The winner now makes a final claim at each payer that must wait, and the test demands `conflict` again. A rerun makes that claim too if the claims show that it has won, in case the first run was killed before it, and the same test shows that. The number of spare names was doubled for that claim.

**Cost.** Each account can add 2,000 more names a day to the validators' disks. A file reserves its name even if all its payers are out of names.

**What is left.** A payer that has also used its spare names holds up new files, as `an_account_without_spare_names_holds_up_no_list` shows. A claim must be kept for good to stop a later rival, so claims without a limit would let one account fill every disk.
