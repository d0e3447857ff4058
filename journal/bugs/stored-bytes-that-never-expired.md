# Stored bytes never expired on a network that prunes

**Found by** a model that ran the two sample services.

**How it showed.** A service was killed before it had sent a signed invoice, and was run again after that minute was pruned. It got `outcome_unknown` for ever, and never paid.

**Cause.** A validator looked for a late submission only in the blocks of its window.

**Fix.** If those are gone and the submission has a name, it asks the book of names, which is never pruned. A name without these contents proves `expired`.

**Test.** `a_late_submission_whose_name_is_free_has_expired_although_its_window_is_pruned`. The fix costs one look-up.
