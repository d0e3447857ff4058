# An adapter's slow start after a kill

## The problem

The model that built the check recorded this before release 0.7.0. An adapter that was killed during a commit [read its whole database](an-adapter-s-torn-backup.md) before it paid.

The note that spares the check was written after the commit, so the files no longer matched it.

## The fix

A second note is written before each commit, with the files' identities and the seals before and after. If the main file is unchanged, the log is the same file and no shorter, and the database has either seal, the check is skipped. SQLite's checksums vouch for the log.

During a checkpoint the main file changes too. So each commit puts a random stamp into the header, which a checkpoint writes first. If the last commit was cut short and the main file has its stamp, the check is skipped as well.
A copy that is read from its start has that stamp only if it began after the checkpoint did. The note has its own time, so a restored note counts for nothing.

After a loss of power the notes may be stale, and the check is made. A cure for that [let restored files pass](a-reboot-let-an-adapter-s-restored-files-pass.md), and was undone. Four other ways were weighed.

| Option | Verdict |
|---|---|
| Trust a main file that was last changed just after the note | A script that kills and then restores in place would pass, and a torn backup pays twice. |
| Sync the note and the log at each commit | It adds two syncs to each of up to 250 commits a second, for which every look-up waits. |
| Pay while the check runs | A key's absence from an unchecked index shows nothing. |
| Seal each range of keys, and check a range when it is read | It would be right. It costs another random page for each payment, and 0.7.0 would not keep those seals after a step back. |

## The test

`a_kill_during_a_commit_costs_no_check_unless_the_log_is_older` in `crates/adapter/src/database/tests.rs`. It failed with the fix taken out. `a_kill_during_a_checkpoint_costs_no_check` was an expected failure.

## What it costs, and what is left

Each commit writes one more small file, without a sync, and the header's page.

A loss of power still leads to the whole check. So does a kill during a checkpoint that left the header out, since a reader was still using the commit before. A script that kills and restores would look the same.
`a_loss_of_power_costs_no_check` and `a_kill_during_a_checkpoint_that_a_reader_holds_back_costs_no_check` are expected to fail.

An adapter with 10,000 keys also takes some seconds to raise its fences. Only a key can raise its own, so that takes an order for each. Paying before all are raised would let an older adapter pay the same idempotency key from an account with another key.
One fence for a whole member would let any of its keys stop all others. `a_first_payment_waits_only_for_the_fence_of_its_own_key` is expected to fail.
