# `submit` called bytes a conflict that then settled

**Found by** a model that tried version 4 on real processes.

**How it showed.** A program signed its own cut of a list, at a payer that a rival had claimed, and got `conflict`. Somebody then ran that list, which took the second place there. The same bytes settled.

**Cause.** Version 4 gave `Conflict` to every submission that claims kept out, although further claims can let some in. Gateways and clients take that fate as final.

**Fix.** Such a submission is `OutOfOrder`, which is never final. `Conflict` is left for a whole job that is behind for good, and for a part at a payer whose two places are taken.

**Test.** `a_submission_that_further_claims_can_let_in_is_no_conflict` was seen to fail without the fix. The finder's script showed the bug on real processes, and passes now.

**A delay that it caused.** A model that tried the fix found that a `pay` which had lost to a final claim heard so only at its timeout. A `pay` with several payers now reads the claims once if it has waited for 3 s.
`a_payment_that_has_lost_to_a_waiting_list_hears_so_before_its_timeout` shows it.

**Cost.** An undecided call ends as `unknown` at its timeout. It used to end at once.
