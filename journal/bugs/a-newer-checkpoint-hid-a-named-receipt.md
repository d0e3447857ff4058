# A newer checkpoint hid a named receipt in an archive

**Found by** a model that tested the archive's new checks on real processes. No release had it.

**How it showed.** `receipt --name --archive` exited with 3 for a payment that the archive could prove, once the checkpoint had retired the keys of the archive's end.

**Cause.** It read the names at the archive's end, which nothing tied to the checkpoint.

**Fix.** It reads them at the last handoff that the archive reaches. It still gives no answer if later blocks add a part or a retry to that name.

**Test.** `an_archive_gives_the_named_receipts_that_it_can_tie_to_a_newer_checkpoint`. It was not run without the fix, but the finder's script was, and failed.

**Cost.** In that case it restores two ledgers.
