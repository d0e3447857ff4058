# A name that 0.4.0 had paid showed its refusal

**Found by** a model that tested upgraded networks.

**How it showed.** `receipt --name` showed a refusal, although release 0.4.0 had later paid that name within another payer's submission.

**Cause.** That release checked only the first payer's name, and the book keeps a name's first use.

**Fix.** After a refusal from before version 3, the client searches the payer's old movements for a paid line under the same name.

That fix still gave the refusal if the movements were pruned or outlasted the timeout. The answer is now `unknown` in both cases, and says in which block the first try failed.
The command and Python read a pruned name through `Client::recall`, which has that rule.

**Tests.** `a_refused_name_that_settled_in_another_payers_submission_is_not_called_refused` was an expected failure. `a_pruned_refusal_that_an_old_release_may_have_paid_is_not_called_refused` has the pruned case. No test has the timeout, which takes the same path as pruned movements.

**Cost.** Such a receipt reads the payer's movements up to the upgrade. Nothing tells the records of 0.4.0 from those of 0.5.0 and 0.6.0, so a pruned refusal of those is `unknown` too, unless a list had claimed the name. Repeating the payment still gives its first result.
A name that was never paid leaves the same record as one that was, so no fix is possible. `a_pruned_name_that_an_old_release_has_refused_at_first_has_its_true_result` is expected to fail.

**A bug that the fix caused.** Python's `receipt` of a pruned name then read the name's whole history, so it failed with `history_unknown` before the import even for a payment that had settled.
`test_a_name_whose_block_is_pruned_gives_its_first_result` caught that. It now reads the history only for a refusal.
