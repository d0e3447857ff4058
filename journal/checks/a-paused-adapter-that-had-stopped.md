# A paused adapter that had stopped

`a_rejection_stands_if_the_database_is_lost_with_the_blocks` failed in 1 of 26 runs, on a machine that other work shared.
The adapter that it had paused exited with 0 when it was woken. We know what kind of event that was, but not who caused it.

**What it takes.** Once it listens, an adapter exits with 0 only on `SIGTERM`, `SIGINT`, `SIGQUIT` or `SIGHUP`. A paused one keeps such a signal until it wakes.
We sent `SIGTERM` to the paused adapter, and the test failed at the same line with the same words.

**A wrong guess** was [the hangup of an orphaned group](../bugs/an-adapter-stopped-under-nohup.md). The adapter is in its test's group, and the test has no handler for `SIGHUP`.
So either both ignore that signal, or the test dies of it, and this one ran on. A signal to the group would also have hit the five tests that passed beside it.

**What remains** is a signal to that one process, most likely meant for an earlier holder of its id or of one of its threads'. The machine had 32,768 ids, and used them all in about three minutes.

**Why not in CI.** We read each place in CI that sends one of those four signals. Tests signal their own children before they reap them, or check what the process is.
`switchyard stop` checks that it has the validator's folder open. The scripts in `scripts/known-issues` have process ids of their own. So we changed nothing.
