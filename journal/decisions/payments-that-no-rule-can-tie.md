# Payments that no rule can tie together

Three ways to pay twice stay open. This is why, and what could be closed around them.

**Two files under one name with no payer in common.** The submissions are, byte for byte, those of two strangers who both chose `wages`, and those must both pay. A name for the whole
network could be squatted. A name for each key would refuse two customers whose accounts share their bank's key, which the manual allows.
`of_two_files_under_one_name_one_pays_although_they_share_no_payer` is expected to fail.

**One invoice under two names.** The submissions are those of two equal invoices. After a loss, the chain does not even hold the first name's refusal.
`a_second_name_does_not_pay_beside_a_first_whose_refusal_a_loss_has_undone` is expected to fail.

That argument does not cover a raw `NAME+refused`, which does name its first try. So version 4 leaves it out if `NAME` is unused, or has wholly settled in one submission.
`a_retry_needs_a_first_try_that_has_not_settled` tests that. The ledger still cannot tell which lines a retry stands for, or undo the hash of a long name.

**A name that an old release has lost.** No disk holds it, so refusing it would refuse every new name. `a_name_that_every_validator_has_lost_does_not_pay_again` is expected to fail.
