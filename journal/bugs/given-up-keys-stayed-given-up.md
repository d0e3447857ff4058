# Keys that were given up stayed so beside a source that had them

**Found by** a model that tried the adapter's fixes on real processes.

**How it shows.** Validators prune, and `index.db` is lost. The adapter starts once without its observer and then with it. It is ready at once, and an old key pays again.

**Cause.** The note that blocks were pruned outlasted restarts, and held even while a source was giving those blocks.

**Fix.** The note ends when the adapter starts with an observer that it has not asked, or when any source gives one of the blocks. To forget it at every start was rejected, since each restart would then wait for every observer.

**Test.** `blocks_that_release_0_7_0_has_dropped_leave_a_gap_among_the_keys` demanded the bug, and now demands both ends of the note. The tester's case was run again on real processes.

**Cost.** A running adapter stops paying while it reads blocks that have turned up.
