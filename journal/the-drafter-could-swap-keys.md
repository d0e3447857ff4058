# The drafter of a genesis could put its own key on another member's accounts

**Found by** a model that followed the founding steps as a distrustful member.

**How it showed.** `genesis check` showed the same as for the honest draft, but for the fingerprint, which founders compare only with each
other. All signed, and the drafter took the money.

**Cause.** A founder saw only a count and a total for each member.

**Fix.** `genesis sign --accounts FILE` signs only if the member's accounts are exactly those of its own file: keys, balances, order, and
none frozen. At a terminal the option is required. `check` and `sign` also show each member's largest keys and a digest of its accounts.

**Test.** `a_founder_does_not_sign_accounts_that_the_drafter_has_changed`.

**What failed.** At first the option was required only of a member to whom the draft gave an account. A model that tested the fix had the drafter
take them all. A member that has none now says so with `--no-accounts`.

**Cost.** A founder needs its accounts file where it signs. Fingerprints and signatures are as before.

**What is left.** A program with no terminal can still sign without the option, so that the scripts written for 0.5.0 go on. Its answer says
`accounts_compared: false`.
