# A PIN that had been changed was offered again and again

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** Three payments offered the old PIN five times, to a device that answers a wrong one with a general error.

**Cause.** A PIN that had once worked was never blamed for such an error.

**It is open.** Barring such a PIN too was tried and taken out again, since one passing fault at a login then stopped a program for good. The last try before a lock is still never used.

**Test.** None.
