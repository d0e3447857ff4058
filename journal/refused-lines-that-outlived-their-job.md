# Refused lines were paid twice when a recovery undid their job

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
lines once more by itself, and paid. It now takes each step of sending only within a second of hearing from more validators than can lie
that no recovery has come: `refused_lines_are_not_sent_on_a_chain_that_has_undone_their_job`. That costs it a read each second.

**What is left.** A lying validator that keeps a copy until after the job's rerun, and still within the copy's minute, could have it paid twice.
Closing that needs a ledger that refuses ids from before a recovery. The runbook has payers wait out that minute.
