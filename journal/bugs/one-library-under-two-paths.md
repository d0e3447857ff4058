# An absent token crashed a program that used another

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** Two keys named one library by two paths, and one token was away. The program died of a corrupted heap.

**Cause.** Each path had its own lock, so [the restart of the library](a-device-that-returned-was-not-used.md) ran during the other key's call.

**Fix.** Symbolic links are resolved. No library is restarted once any has been found started, since it may be the same one under a further name.

**Test.** `scripts/known-issues/mended/absent_token_crashes_a_program_with_two_keys.py`, which failed before the fix.

**Cost.** Such a program must be restarted once its token is back.

**What is left.** Other code in the same program that opens the library after Switchyard has done so can still be hit by a restart.
