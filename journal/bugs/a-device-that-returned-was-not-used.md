# A device that had been away was never used again

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** SoftHSM's token was away during one payment. The adapter and a Python program then failed until they were restarted.

**Cause.** Many libraries look for tokens only in `C_Initialize`, which a process called once.

**Fix.** If no new session can be had, the library is finalised and started again, under a lock that all its tokens share. A session from before a restart is dropped without being closed, since its number may be another's by then.

**Test.** `keys_in_a_device_do_all_that_files_do_and_a_device_that_fails_sends_nothing` now unplugs the token under an adapter, and failed before the fix.

**Cost.** While one token is away, the other tokens of its library must log in again after each try. A library that another part of the program has started is never restarted.

**What is left.** A program that opens the library after Switchyard has loses its sessions at such a restart, as `scripts/known-issues/open/absent_token_ends_a_programs_own_sessions.py` shows. The standard has no call that tells whether anybody else uses a library. A private instance was considered and not built: a copy of the file still shares whatever the library loads itself, and `dlmopen` gives it a second C library.
