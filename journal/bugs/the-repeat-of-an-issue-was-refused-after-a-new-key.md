# The repeat of an issue was refused after a new key

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** Once its account had a key that the adapter did not list, the repeat of a settled issue or accept got 403, which says that nothing was done.

**Cause.** Both routes asked for the key before they looked for the result.

**Fix.** A repeat needs no key. A new payment, issue or answer without its key gets 503 with `wrong_key`, since another adapter may be making it.

**Test.** `the_repeat_of_an_issue_or_an_accept_needs_no_key…` in `paying/adapter/verdicts.rs`.
