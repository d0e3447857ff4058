# A refused accept is called pending to the hold's payer

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it shows.** `outcome` by the payer says `pending`, and later `expired`. No money has moved.

**Cause.** Anybody can name any payer in a refused line, so the search finds such a line only by its signer.

**It is open.** No fix has been tried. Matching every refused line would let a stranger spoil any payer's look-ups.

**Test.** The expected failure `a_refused_accept_is_not_called_pending_to_its_payer`.
