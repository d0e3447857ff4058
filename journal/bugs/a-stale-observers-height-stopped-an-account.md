# A stale observer's height stopped an account's payments

**Found by** a model that tested the adapter on real processes. Release 0.7.0 does not have the fault.

**How it showed.** An observer was cut off during a loss, and kept the longer chain. An account's first payment read the account there. All its payments then got 504 until the adapter was restarted.

**Cause.** Before it pays, the adapter waits for its index to reach the height at which it has read the account. That height came without a proof, and was kept for the whole generation.

**Fix.** If the index has not reached it within a quarter of a second, the adapter reads the account with a proof, and waits only for that height. If that is lower, it forgets all the accounts that it has remembered.

**Test.** `scripts/known-issues/mended/stale_observer_stops_an_account.py` is the tester's script, which showed the bug in three of three runs before the fix.

**Cost.** While the index lags by over a quarter of a second, such payments make one more read. A source that names false heights can have the adapter read its accounts again.
