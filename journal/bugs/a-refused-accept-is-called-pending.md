# A refused accept is called pending to the hold's payer

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it shows.** `outcome` by the payer says `pending`, and later `expired`. No money has moved.

**Cause.** Anybody can name any payer in a refused line, so the search finds such a line only by its signer.

**Fix.** A refused answer counts as its payer's too, unless it is `unknown_hold` or `linked_failed`. Every other refusal proves that the signer is the hold's true payee, who could spoil a look-up by a valid accept anyway. Matching every refused line would let a stranger do so.

**Test.** `a_refused_accept_is_not_called_pending_to_its_payer`, which was an expected failure. The fix costs nothing.

**The same mistake elsewhere.** A validator that lacked blocks of the last minute took the ids in them for absent, and called a paid accept `pending`. That has [its own fix](a-gap-passed-for-pending.md).
