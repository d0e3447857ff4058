# The drafter of a genesis could put its own key on another member's accounts

**Found by** a model that followed the founding steps as a distrustful member.

**How it showed.** `genesis check` showed the same as for the honest draft, but for the fingerprint, which founders compare only with each
other. All signed, and the drafter took the money.

**Cause.** A founder saw only a count and a total for each member.

**Fix.** `genesis sign --accounts FILE` signs only if the member's accounts are exactly those of its own file: keys, balances, order, and
none frozen. The option is required. `check` and `sign` also show each member's largest keys and a digest of its accounts.

**Test.** `a_founder_does_not_sign_accounts_that_the_drafter_has_changed` and `a_program_cannot_sign_without_its_own_accounts`.

**What failed.** At first the option was required only of a member to whom the draft gave an account. A model that tested the fix had the drafter
take them all. A member that has none now says so with `--no-accounts`.

Then it was required only at a terminal, so that scripts written for 0.5.0 would go on. That left every unattended founder open to the theft. Two ways to
keep such scripts were weighed. Looking for account keys beside the operator key would not show a changed balance or a missing account. A record of what
`genesis add` was given would lie in the drafter's folder, so the drafter could change it too.

**Cost.** A founder needs its accounts file where it signs, and a script that founds a network needs one more option. The testing models' scripts that found
networks were changed to pass it. Fingerprints and signatures are as before.
