# After a loss to backups of 0.6.0 that kept a post, no validator started again

**Found by** a model that tested [what a loss keeps](a-loss-gave-authority-back.md) on real processes. No release had it.

**How it showed.** Each start said that replaying the log gives other blocks than those certified.

**Cause.** The recovery's header got the roster's mark, but a header of the old ledger is stored without extensions. So the stored header differed from the executed one.

**Fix.** That header gets no mark.

**Test.** `the_header_that_ends_an_old_version_is_stored_whole_if_it_keeps_a_post`.

**What is left.** Only the next block proves the kept records to a client. There was no time to mend or test that.
