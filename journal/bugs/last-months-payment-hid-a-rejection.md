# Last month's payment hid a rejection under the same key

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** A forgotten key was used again, and was rejected. A new standby called its repeat settled.

**Cause.** A new index reads 36 days back, and preferred any settled payment to a later rejection.

**Fix.** A rejection counts if its payer's earlier payment had been over for five days.

**Test.** `last_months_payment_hides_no_rejection_of_its_key`. It was seen to fail with the fix taken out.

**A second try.** Any later payment counts, since a held one was still called settled. A further tester found this, and no test in the repository shows it.

**A third try.** A refused payment that was made by hand under an old payment's tag hid that payment likewise. The index's lines do not say who signed them, and release 0.7.0 must still read them.
So in this rare case the adapter reads the rejected submission from the chain. It counts only if it has signed a fence, as every adapter's does.
`old_keys_get_their_results_whether_the_index_has_dropped_their_lines_or_never_had_them` shows this. If that block is pruned, the answer is `history_missing`.
