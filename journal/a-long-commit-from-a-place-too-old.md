# A long commit from a place that was too old

**Found by** a model that tested the core, with one patched peer among real processes.

**How it showed.** A validator that prunes got a new disk, and stored 5,000 proposals as one commit, although the honest peers answered. A receipt had 1.6 MB.

**Cause.** The liar named a place just older than the validator keeps. The honest peers' first commit from there was refused as too old, and that counted as lacking it. With no rival left, the liar had [no limit](a-liar-left-out-certificates.md).

**Fix.** A commit that is too old excuses nobody. The patch [ends there](a-liar-held-the-mender.md), so honest peers go on to fill the gap from a place of their own.

**Test.** `a_liar_gets_no_long_commit_stored_from_a_place_that_is_too_old`.

**A lead.** By the finder's reading, a commit without a limit may run on past its hole. That was not run.

**Cost.** None was seen.
