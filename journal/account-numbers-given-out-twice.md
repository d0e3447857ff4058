# Account numbers were given out twice

**Found by** a model following up leads.

**How it showed.** Alice's and Bob's accounts are opened after the backup. After an accepted loss Bob's is opened again first, and gets Alice's number. Her wages, run again as the
runbook said, paid Bob.

**Cause.** A new account's number is the count of accounts, which the recovery takes back.

**Fix.** A decision that accepts loss names the next number, and its block fills the free ones below with accounts that nobody holds. Validators note the most accounts that they have known
beside their marks, so a second recovery from the same backups goes past the first. The decision adds 65,536 for those that nobody remembers, and `--next-account` raises it.
One liar's count can retire at most 1,048,576 more.

A model testing this fix deleted those files between two recoveries, and got one number twice. So a decision's rank now also says where its numbers begin, and any checkpoint of it
tells the next drafter.

| Option | Verdict |
|---|---|
| Leave a gap | Clients count accounts by searching for the first that does not exist, and read them in runs. |
| A new ledger version | The restored chain is in the old version until after the recovery. |
| **A longer memo in the decision's proposal** | Chosen. No stored block has one, so all of them execute as before. |

**Tests.** `no_account_number_is_given_out_twice_in_three_recoveries_from_one_backup`, `an_accepted_loss_retires_account_numbers_but_not_one_of_an_older_release`.

**Cost.** About 3 MB of state, and 0.2% of all numbers, for each accepted loss. If every mark is lost too, only the members know of more than 65,536 undone accounts, or of an earlier recovery
whose checkpoint the drafter lacks. They must then give `--next-account`. No rule can do it for them, since the validators' answers are the same whether or not that recovery happened.
`no_account_number_is_given_out_twice_although_nothing_is_left_of_the_first_recovery` shows it, and is expected to fail.
