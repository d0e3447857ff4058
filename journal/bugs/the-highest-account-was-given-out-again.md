# The highest account was given out again

**Found by** a model that tested [the limit on the next account](a-generous-next-account-used-up-the-ledger.md).

**How it showed.** `recover show --highest-account N` bore out a decision whose next number was N. A stranger got it, and a rerun paid the stranger.

**Cause.** The option only raised the upper limit.

**Fix.** `propose` and `show` refuse a next number that is not above it. The last step of `no_guess_of_the_next_account_uses_up_the_ledger` shows that.

**Cost.** One comparison in the command.
