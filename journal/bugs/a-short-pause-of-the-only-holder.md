# A short pause of the only holder fails a read

**Found by** a model that tried to break an earlier fix on real processes.

**How it showed.** The only observer with some old blocks paused for 5 s. `block --timeout 60` gave `unavailable`, which 0.7.0 did not. `hold accept` settled without the hold's reference, as under 0.7.0.

**Cause.** Once validators have said `pruned`, a read waits only about 3 s for a silent observer. That limit mended [a worse wait](a-silent-observer-held-up-reads-of-pruned-blocks.md).

**Fix.** None has been tried.

**Test.** `scripts/known-issues/open/short_pause_of_an_observer_fails_reads_of_old_blocks.py` shows it.

**Cost.** None.
