# A list of accounts without proofs believed anybody

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** With the member's validator down, `accounts` with `Proofs::Skipped` returned a liar's balance.

**Cause.** It never asked whether the source was a trusted one.

**Fix.** It takes the word only of a listed observer, a chosen validator, or the validator that holds every account of the page. Others give proofs, or need witnesses.

**Test.** `a_list_of_accounts_takes_the_word_only_of_the_validator_that_holds_them_all`. It was seen to fail without the fix.

**Cost.** A page with several members' accounts costs as much as a checked one, unless the caller chooses a validator.
