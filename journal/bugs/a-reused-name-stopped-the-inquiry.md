# A reused name stopped the inquiry

> Superseded by [The upgrade to version 3, and the import of old names](../decisions/upgrade-to-version-3.md).

**Found by** a model that tested [the learning of further payers' names](further-payers-of-earlier-releases.md).

**How it showed.** Under 0.5.0 an account paid under `fees`, and was then a further payer of another `fees`. Three validators that had pruned learnt no older name from the one that had not, and a line was paid twice.

**Cause.** An entry counted as revised if the ledger had its further payers' names from that block or before. Its true proof then counted as a failed one, which drops all older records in question.

**Fix.** An entry counts as revised only if the ledger took one of those names in that very block. Its proof settles its own records, and the inquiry goes on.
Going on would not do alone: nothing would be stored, so on a slow line each turn would spend its time on the same reused names.

**Test.** `a_name_that_the_ledger_has_hides_no_older_one_from_proof`, with the two uses in one block and in two.

**Cost.** A liar can fill its turns with proofs of revised entries, as it could with true names. Nothing of them is stored.
