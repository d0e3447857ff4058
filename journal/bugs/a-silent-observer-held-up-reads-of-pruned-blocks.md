# A silent observer held up every read of a pruned block

**Found by** a model testing an unreleased fix on real processes.

**How it showed.** With one of two observers paused, each page of the adapter's feed took 20 s if its cursor's block was pruned.

**Cause.** Since [all observers are asked](one-observer-kept-reads-from-the-others.md) before a block is called pruned, the read waited for the silent one until its timeout.

**Fix.** The read ends without a verdict once only observers are left, and each has been silent for 3 s. That silence counts across reads, until a byte comes.

**Test.** `a_read_of_a_pruned_block_waits_for_a_slow_observer_but_not_for_a_silent_one`. It was seen to fail without the fix.

**Rejected.** Ending after the usual patience, which can be 250 ms, would always shut out a distant observer that alone holds the block.

**Cost.** A connection's first such read waits 3 s, and later ones wait out the patience. If an observer is the only holder and takes over 3 s to begin its answer, it must be named as the only source.

**Since then.** That cost was [a bug of its own](a-short-pause-of-the-only-holder.md). Only the adapter's feed still reads in this way.
