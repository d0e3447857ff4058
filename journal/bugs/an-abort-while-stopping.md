# A validator or an observer aborted while it stopped

**Found by** a model that stopped real processes while clients read from them. Release 0.7.0 has it too.

**How it showed.** About 2% of stops ended in a panic and SIGABRT, in place of the exit status and the last line of the log. No data was lost.

**Cause.** A connection that has moved to the readers' thread keeps a timer of the gateway's own runtime. That runtime was shut down first, and its timers then panic.

**Fix.** The readers stop first, which costs nothing.

**Test.** `a_timer_that_has_moved_to_the_readers_works_until_they_have_stopped`. It was seen to fail with the same panic without the fix.
