# A PIN that had been changed was offered again and again

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** Three payments offered the old PIN five times, to a device that answers a wrong one with a general error.

**Cause.** A PIN that had once worked was never blamed for such an error.

**What failed.** Barring such a PIN too was tried and taken out again, since one passing fault at a login then stopped a program for good.

**Fix.** After such a login, the process asks the token for its flags. `CKF_USER_PIN_COUNT_LOW` means that a wrong PIN has been tried since the last good login, and then the PIN is barred.

**Cost.** A program must be restarted if a passing fault hits its login just after somebody else has tried a wrong PIN.

**What is left.** The standard lets a device leave that flag unset. A changed PIN and a passing fault then look the same in every call, so one of the two must be handled wrongly.

**Test.** `scripts/known-issues/mended/changed_pin_is_offered_twice_for_every_payment.py` failed before the fix. `open/changed_pin_at_a_device_that_counts_nothing.py` shows the rest.
