# A PIN that had been changed was offered again and again

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** Three payments offered the old PIN five times, to a device that answers a wrong one with a general error.

**Cause.** A PIN that had once worked was never blamed for such an error.

**What failed.** Barring such a PIN too was tried and taken out again, since one passing fault at a login then stopped a program for good.

**Fix.** After such a login, the process asks the token for its flags. `CKF_USER_PIN_COUNT_LOW` means that a wrong PIN has been tried since the last good login, and then the PIN is barred.

**Cost.** A program must be restarted if a passing fault hits its login just after somebody else has tried a wrong PIN.

**What is left.** The standard lets a device leave that flag unset. A changed PIN and a passing fault then look the same in every call, so one of the two must be handled wrongly.

**Test.** `scripts/known-issues/mended/changed_pin_is_offered_twice_for_every_payment.py` failed before the fix. `open/changed_pin_at_a_device_that_counts_nothing.py` shows the rest.

## Any refused login now bars its PIN

Release 0.9.0 takes the other side of that choice, and no longer asks for the flag. A locked device stops every program until its security officer comes, and some devices erase their keys. A barred PIN stops one program until it is restarted, and its error says so.
Codes which say that the device or the session was gone still bar nothing, since no PIN was judged.

Keeping the old rule for devices that do count was weighed. But a device shows that it counts only after a wrong PIN, and not knowing must not mean that the PIN is right.

The script for a device that counts nothing is now in `mended/`. The test that a program goes on after a general error had to go, since the two cases look the same. `a_failed_login_bars_its_pin_unless_the_device_was_away.py` replaces it.
