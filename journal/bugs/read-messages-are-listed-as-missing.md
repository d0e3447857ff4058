# Messages that were read long ago are listed as missing

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it shows.** With `keep_days = 7`, an upgrade or a new directory adds them to `/v1/iso20022/missing`.

**Cause.** The index reaches 36 days back, and is compared with an inbox of seven.

**It is open.** No fix has been tried. Leaving out lines by their age would lose messages under fast clocks, so the inbox must note what it has pruned.

**Test.** None.
