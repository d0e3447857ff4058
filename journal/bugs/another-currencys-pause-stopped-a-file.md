# Another currency's pause stopped a file

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** A file in euros with one mistyped payee in dollars could not be run again until the dollar was resumed.

**Cause.** A named submission was left out if any account that it named was paused.

**Fix.** From [version 4](../decisions/what-version-4-must-change.md) on, a payment or a hold counts only in its payer's currency. The mistyped line is `wrong_currency`, as it always was.

**Test.** `a_pause_stops_neither_a_claim_nor_a_payer_in_another_currency`, which also shows the fault in version 3.

**Cost.** None.

**The same with a payer.** A model that read the fix saw that the client refused a whole new file if any of its payers was paused, and a test confirmed it. In version 4 it now does so only if all are.
Otherwise it sends the other payers' lines, and none of the paused ones. `a_payer_in_a_paused_currency_stops_no_other_payer_of_its_file` failed without that. Such a file reserves its name, and each run after a loss reads the currencies once more.

**Why the name stays taken.** Such a file has paid some of its lines. If its name were free at the paused payer, a second file with that payer could pay under it too, which a name must prevent.
So either the other payers wait, which was this bug, or the name is taken. `a_pause_leaves_the_name_free_at_a_payer_whose_file_has_another_currency_too` is expected to fail.
