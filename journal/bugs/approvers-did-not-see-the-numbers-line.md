# Approvers did not see the `numbers` line

**Found by** a model that read the runbook against the code.

**How it showed.** The runbook has each member check the next account number at `recover approve`. Only `propose` and `show` asked for that check.

**Cause.** The line came from the validators' answers, and `approve` works offline.

**Fix.** `approve` asks for the check before it signs any decision that accepts loss.

**Test.** `no_account_number_is_given_out_twice_although_nothing_is_left_of_the_first_recovery`.

**Cost.** It also asks where the validators bear the number out.
