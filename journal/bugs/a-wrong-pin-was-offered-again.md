# A wrong PIN was offered again and again

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** A device that answers a wrong PIN with a general error was offered it ten times.

**Cause.** Only three error codes counted as a wrong PIN.

**Fix.** A PIN that has never worked is not offered again after any failed login, unless the code shows that the device did not look at it.

**Test.** `scripts/known-issues/mended/wrong_pin_is_offered_again_and_again.py`, which fails on release 0.7.0.

**Cost.** A program must be restarted if a passing fault of the device hits its very first login.
