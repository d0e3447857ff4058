# A PIN that had been changed was offered again and again

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** Three payments offered the old PIN five times, to a device that answers a wrong one with a general error.

**Cause.** A PIN that had once worked was never blamed for such an error.

**Fix.** `CKR_GENERAL_ERROR` and `CKR_FUNCTION_FAILED` at a login now bar such a PIN too.

**Test.** `scripts/known-issues/mended/changed_pin_is_offered_twice_for_every_payment.py`, which failed before the fix.

**Cost.** A passing fault that gives one of those codes at a login takes a restart of the program.
