# Refused lines were paid twice when a recovery undid their job

> Superseded by [Paying exactly once, in one place](../decisions/paying-exactly-once-in-one-place.md).

**Found by** a model that checked a record of clients' requests through recoveries.

**How it showed.** `--only-refused` waited through a recovery that undid its job, and paid on the new chain. The job was run again, as the
runbook says, and paid the same line. We then found that any job which waits through such a recovery reports undone lines as settled.

**Cause.** A job took what it had read and collected to hold for good. Nothing ties `NAME+refused` to the refusal.

**Fix.** A job notes the recoveries before it reads anything. Once it learns of another, it signs nothing more, and reports what the chain
holds. That cannot stop a payment that is already on its way. So a job also looks for `NAME+refused`, four levels deep, and withholds the
lines of a payer who used it after a recovery that lies above the payer's last final line.

**Test.** `an_undone_job_does_not_pay_again_a_refused_line_whose_payment_outlived_it` and
`a_job_that_waits_through_a_recovery_calls_no_undone_line_settled`.

**What failed.** Sending the lines as later parts behind an empty first part would let the ledger refuse them once that part is undone. But
a copy of the first part can be ordered again as well, and `receipt` would find other parts than it does today.

**Cost.** Each job reads the latest header first, and four more names for each payer on a network that has had a recovery. The rerun cannot
tell which lines were paid, since they may have been mended, so the user pays that payer's others under a new name.

**A second cause.** A model that tested the fix paused `--only-refused` until the job had been run again. The command then sent its signed
lines once more by itself, and paid. For a while it sent only within a second of hearing that no recovery had come. But a lying validator could still keep a copy, and have it ordered within its minute.

**The ledger's part.** The [revised rules](../decisions/revising-the-ledgers-rules.md) have two.

| Rule | Covers | Misses |
|---|---|---|
| After an accepted loss, ids from before the decision's rank are late | Everything that anyone signed on the old chain's word, with no change to clients | A fast clock; a rank that is too low or in the future; a recovery from which liars hid a block |
| An id may be tied to an era, and is late in any other | Every recovery, whatever the clocks. `--only-refused` ties its ids, so its lease is gone. | Ids that are not tied |

The first was built first. It cannot serve a recovery that accepts no loss, since all decisions on one base must make the same block, and so cannot put a time in the state.

**Wrong guesses.** The recovery's block has its parent's time, which is too early. The next block's time is too late: on an idle network it would expire the very payment that caused the block. The rank alone
may be a day ahead, and would then stop all payments, so the next block drops such a rank. At first it put its own time there, and a test of recoveries showed that very payment expire. For the same reason the door does not judge by it, or no next block would come.

**Tests.** `a_copy_of_refused_lines_from_before_a_recovery_does_not_settle_after_their_jobs_rerun`, `refused_lines_are_not_sent_on_a_chain_that_has_undone_their_job`, and the last three in the ledger's `revision.rs`.

**Its cost.** A payment that waits through an accepted loss is `expired`, where it used to settle. A member's new key makes `--only-refused` sign again what it has in flight.
