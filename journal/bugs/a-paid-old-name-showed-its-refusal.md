# A name that 0.4.0 had paid showed its refusal

**Found by** a model that tested upgraded networks.

**How it showed.** `receipt --name` showed a refusal, although release 0.4.0 had later paid that name within another payer's submission.

**Cause.** That release checked only the first payer's name, and the book keeps a name's first use.

**Fix.** After a refusal from before version 3, the client searches the payer's old movements for a paid line under the same name.

**Test.** `a_refused_name_that_settled_in_another_payers_submission_is_not_called_refused`, which was an expected failure.

**Cost.** Such a receipt reads the payer's movements up to the upgrade. If they are pruned or outlast the timeout, it is still the refusal's.
