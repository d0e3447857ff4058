# A branch's return counted against its head office's payment

**Found by** a model that tried the adapter's fixes on real processes. Release 0.7.0 refuses such a return.

**How it showed.** A branch and its head office had used the same `TxId`, and the branch left the directory. A return of 100.00 settled against the branch's 10.00, and one against its 500.00 was rejected.

**Cause.** The adapter took the first original that fitted, which was the head office's.

**Fix.** It prefers the original whose message has the very name that the return gives. If none has, and several fit, the return gets `PDNG`.

**Test.** `scripts/known-issues/mended/iso_return_exceeds_a_merged_branchs_payment.py` is the tester's script.

**Cost.** None. An adapter that has neither original's message still goes by today's key.
