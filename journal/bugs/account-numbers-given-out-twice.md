# Account numbers were given out twice

> Superseded in part by [Recoveries without dates](../decisions/recoveries-without-dates.md).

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

**With no memory.** If every file `epochs` was lost too, the second drafter still guessed, and gave the first recovery's numbers out again. The validators' answers are the same
whether or not that recovery happened, so no rule can find the number. A number from the clock would not fit: the table is dense, and has room for 512 such stretches.

So `propose` now refuses with `may_reuse_accounts` unless it knows, or the members give `--next-account`. It knows if so many validators remember their chains that an honest one was in every quorum:
33 of 49, or 41 if any known chain has run `raft`. If the chain goes on under `raft`, which trusts every member, 25 do. The first version asked for 41 there too, and so refused the ordinary recovery of the larger of two sites.
A model that read that change saw that a decision may itself end the pilot, and the chain then goes on among liars. That takes 41 again (`account_numbers_are_not_taken_on_trust_where_the_decision_leaves_raft`).
A checkpoint is not enough, since nothing shows that it is the last. Cutting one validator's high count down to 1,048,576 was a guess too, and
now also leaves the number to the members. `show` tells each member to check it.
`no_account_number_is_given_out_twice_although_nothing_is_left_of_the_first_recovery` is the test. It used to ask for two different numbers from a drafter that knew nothing, and now asks for the refusal first.

**Cost.** About 3 MB of state, and 0.2% of all numbers, for each accepted loss. Where 17 machines are new or away, the members must look up their highest numbers before they can accept a loss, and one liar can
make them do so. If they name too low a number, it is given out twice.
