# A validator with a gap called a paid accept pending

**Found by** a model that read the code.

**Cause.** The ledger knows an id only with its first signer, so the payer of an accept is looked for in the blocks. The search gave the same answer for a window that is still open and for one with a gap, and the filter before it passed over gaps.

**Fix.** The filter remembers gaps, and an id is called pending only if every block of its window so far is held. Otherwise the client asks other validators.

**Test.** `an_id_is_not_called_pending_if_its_open_window_has_a_gap`. It was seen to fail without the fix.

**Cost.** For about a minute after catching up from a snapshot, a validator calls no id from before the snapshot pending. If all validators keep under a minute of history, such an id can give `behind`.
