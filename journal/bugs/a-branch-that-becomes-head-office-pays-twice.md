# A bank whose branch BIC is replaced by its head office's pays a `TxId` twice

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it shows.** The directory replaces `AAAADEFF123` with `AAAADEFFXXX` for the same account. A repeat under the new BIC pays again, and a due return gets `NOOR`.

**Cause.** `note_new_bics` passed over a former BIC whose head office was listed. The directory also asked whether a replaced BIC was still listed by a look-up that falls back to the head office.

**Fix.** Both now go by the BIC's own entry. A head office replaces its branch if it is new, or if it takes over an account that only the branch had.

**Cost.** Such a head office gets `AM05` for a `TxId` that its branch has used. If it has always shared the branch's account, it is another sender with ids of its own, as before.

**Test.** `payments_without_a_uetr_follow_a_branch_to_its_head_office` fails with the program from before the fix. `scripts/known-issues/mended/iso_branch_that_becomes_head_office_pays_twice.py` was the expected failure that showed it.
