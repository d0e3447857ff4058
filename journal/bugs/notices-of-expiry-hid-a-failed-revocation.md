# Notices of expiry hid a failed revocation

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** With eight listed certificates near their end, `status` did not say that a damaged revocation list was not in force.

**Cause.** `status` shows eight warnings of each validator, and up to ten notices of expiry came first.

**Fix.** Each file now has one notice of expiry, notices about lists come last, and `status` says when it has left warnings out.

**Test.** `notices_of_expiry_hide_no_failed_change_from_status` failed before the fix.

**Cost.** A notice names only the next certificate to expire, and counts the others.
