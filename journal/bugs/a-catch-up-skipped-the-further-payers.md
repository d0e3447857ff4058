# A catch-up skipped the further payers

> Superseded by [The upgrade to version 3, and the import of old names](../decisions/upgrade-to-version-3.md).

**Found by** a model that tested [their copy](further-payers-of-earlier-releases.md).

**How it showed.** After an upgrade, about one new disk in seven made no copy until its next start. Under `raft` a line was then paid twice.

**Cause.** The copy asked the ledger whether the earlier rules had ended, and read the blocks from the log, which lags it.

**Fix.** They count as ended only once the log holds a revised block. It costs nothing afterwards.

**Test.** `the_copy_is_made_although_the_ledger_has_run_ahead_of_the_log`.
