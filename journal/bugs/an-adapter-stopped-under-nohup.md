# An adapter stopped under `nohup`

**How it showed.** An adapter once vanished while a test had paused it, on a machine where tests ran in the background.

**Cause.** When a shell ends, the kernel sends `SIGHUP` to each of its jobs that has a paused process. `nohup` has its program ignore that signal, but the adapter set a handler all the same, and stopped in good order with exit 0.
We reproduced that with a paused adapter whose shell ended. The first case left no log, so we cannot prove that it was this. A user who starts an adapter with `nohup` and logs out would lose it too.

**Fix.** `adapter`, `testnet` and `demo` leave `SIGHUP` alone if they were started with it ignored. A validator never heeded it.

**Test.** `a_hangup_stops_an_adapter_unless_it_runs_under_nohup` failed before the fix.

## The other failures on crowded machines

All 164 tests of the adapter passed on two cores, 16 at a time.
`every_ready_answer…` passed 32 of 32 runs on two cores, eight at a time beside 12 busy loops. At 24 at a time beside 50 busy loops, it failed 26 of 72.
In 25 of those the status said that the network had not answered within its six seconds, and in one the payment itself timed out. Those are the documented answers, so we changed nothing.

With 56 tests at a time on two cores, 9 of the first 30 failed. We stopped that run before it had printed why. The same nine then passed together on two cores beside 40 busy loops.
