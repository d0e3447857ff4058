# An expired spare certificate made a validator unready

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** `api.pem` ended in an expired cross-certificate. Payments through the validator settled, while `/readyz` answered 503.

**Cause.** Readiness took the overlap of all dates in the file.

**Fix.** Only the validator's own certificate decides it. Each other one is named in a warning, and counts in `client_authority_valid_seconds`.

**Test.** `an_expired_spare_in_its_chain_is_named_and_leaves_it_ready` failed before the fix.

**Cost.** An expired intermediate that clients do need now raises a warning and an alert, and leaves the validator ready. A validator cannot know which authorities its clients list.
