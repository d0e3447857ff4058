# An adapter's slow start after a kill

## The problem

The model that built the check recorded this before release 0.7.0. An adapter that was killed during a commit [read its whole database](an-adapter-s-torn-backup.md) before it paid.

The note that spares the check was written after the commit, so the files no longer matched it.

## The fix

A second note is written before each commit, with the files' identities and the seals before and after. If the main file is unchanged, the log is the same file and no shorter, and the database has either seal, the check is skipped. SQLite's checksums vouch for the log.

This mends only a part. During a checkpoint the main file changes too, and after a loss of power the notes may be stale. Three ways to cover those were weighed, and none was built.

| Option | Verdict |
|---|---|
| Trust a main file that was last changed just after the note | A script that kills and then restores in place would pass, and a torn backup pays twice. |
| Pay while the check runs | A key's absence from an unchecked index shows nothing. |
| Seal each range of keys, and check a range when it is read | It would be right. It costs another random page for each payment, and 0.7.0 would not keep those seals after a step back. |

## The test

`a_kill_during_a_commit_costs_no_check_unless_the_log_is_older` in `crates/adapter/src/database/tests.rs`. It failed with the fix taken out. `a_kill_during_a_checkpoint_costs_no_check` is expected to fail.

## What it costs, and what is left

Each commit writes one more small file, without a sync. A kill during a checkpoint, or a loss of power, still leads to the whole check. A standby avoids that wait.
