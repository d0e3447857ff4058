# A bank whose branch BIC is replaced by its head office's pays a `TxId` twice

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it shows.** The directory replaces `AAAADEFF123` with `AAAADEFFXXX` for the same account. A repeat under the new BIC pays again, and a due return gets `NOOR`.

**Cause, by reading.** `note_new_bics` passes over a former BIC whose head office is listed, even if that is new in the same change.

**It is open,** with no attempt yet. `scripts/known-issues/open/iso_branch_that_becomes_head_office_pays_twice.py` shows it.
