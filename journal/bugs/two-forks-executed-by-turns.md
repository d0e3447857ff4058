# Two forks were executed by turns

**Found by** a model that tried to break [the room for certified proposals](forks-filled-a-raft-laggard.md).

**How it showed.** A member turned liar after a switch out of `raft`. It sent a laggard two long forks, and then an empty entry for each by turns, 2 MB in all. The laggard grew by 540 MiB and took no part for minutes.
After a restart it passed 3 GiB in 10 s.

**Cause.** Every proposal was executed as soon as it was ready. One on another fork had its whole ancestry queued for the ledger again, and that queue had no bound. A start reads the log by sequence, and so changed forks at every entry.

**Fix.** The ledger changes forks only for a final proposal, or while it is idle. Others wait, and the newest goes first. So the queue holds one fork's worth beside what is new. It is one rule in the core, for every protocol and for a start.

**What was weighed.** A limit on how deep `raft` takes entries would stop an honest log, which grows by an entry in each failed term.

**Test.** `two_forks_that_grow_by_turns_are_not_executed_again_for_each_entry`. Without the fix 68,557 jobs wait, for 1,000 entries.

**Cost.** After a change of view, the new fork is handed to the ledger once its earlier jobs have been answered, and no longer queued behind them.
