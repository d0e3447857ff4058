# An issue that was run again under a new issuer issued twice

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** An `issue` was run, a motion replaced the issuer, and the same command issued again.

**Cause.** A name counts in the issuer's account, and each motion opens a new one.

**Fix.** Before a job issues or redeems for an issuer that a motion has named, the client looks for its name in every account that can have been the issuer. Those are the founding one, and all that were opened between the genesis and the present issuer. If one has issued or redeemed under it, in any try, the job fails with `used`, and the message names that account.

**Test.** `a_member_is_funded_and_defunded_during_the_day`. It was seen to fail with the program of 0.7.0.

**Cost.** One read of names for each 2,048 of those accounts, which is slow if there are millions. A founding issuer pays nothing.

**The rest.** From [version 4](../decisions/what-version-4-must-change.md) on, the book records the name and the currency of each change of supply, and the ledger leaves out a later issuer's rerun, whatever its lines. A network that began in version 4 makes no search, which once took 108 s. `the_ledger_heeds_a_former_issuers_names` was the expected failure. A model that tested the first fix found that `submit` skipped the search, and it now makes it.

**Changed lines in a pruned block.** The search took a pruned success for an issue only if the job's hash fitted, so a rerun with other lines issued again. Now every pruned settlement from before version 4 counts, and the error says that it may have been an issue.
`a_pruned_issue_from_before_version_4_binds_later_issuers_although_its_lines_change` failed without that.

**A shorter search.** Clients can now read the ledger's [notes](../decisions/the-ledgers-notes.md) of issues, and of each issuer's predecessor. They search only up to the last issuer that was named before version 4, and a list in a new network searches nothing.
`an_issuer_that_is_named_in_version_4_searches_no_accounts_that_were_opened_since_the_one_before` failed without that.

**Wrong advice.** In version 4, `submit` passed on the ledger's `overtaken`, which tells its caller to send the rest of the job. Every call now looks up the note, and fails with `used`. `the_ledger_heeds_a_former_issuers_names` failed without that.
Python's `submit` still turned that into `Unanswered`, with the same advice. It now raises what `pay` does, as `scripts/known-issues/mended/python_submit_under_a_new_issuer.py` shows.
That fix took every `used` for a former issuer's, although validators also say it of a duplicate whose block is pruned. So a settled issue raised `Refused`, as a model found on real processes.
`submit` now raises that only if the issuer itself has not used the name. `scripts/known-issues/mended/python_submit_of_a_pruned_issue.py` failed without that.

**A founding issuer's issue from before version 4.** Its record has a hash of the job. So the ledger puts the founding issuer in place of the new one, and leaves the submission out if the hash then fits and a line had changed the supply.
That refuses nothing but true reruns, and does nothing in a network that began in version 4. Elsewhere it costs each issue one look-up for each founding issuer.
`what_a_founding_issuer_has_issued_or_redeemed_before_the_activation_is_not_done_again` failed without it, and runs with the names in memory and on disk.

We did not extend that to issuers that a motion named. The ledger reads its disk before it executes, by keys that must not depend on the state. A note in memory can lead to a name on disk, which that read would miss at some validators only, and they would diverge.
It would also reach only the last such issuer, since version 3 overwrote the others.

**Finding the motions.** Headers count the motions. So where over 65,536 accounts could have been an issuer, the client halves the chain down to each block that carried a motion, and asks only about the accounts that those have opened.
If one of those reads fails, it asks about all accounts as before. `an_issuer_that_is_named_before_version_4_finds_the_former_ones_among_millions_of_accounts` failed without that.

**What is left.** Version 3 kept neither a list of former issuers nor the kind of a line, and pruning removes the blocks that show both. After that, a former issuer's issue and a customer's transfer leave records that nothing can tell apart. Three faults follow, and each has an expected failure:

- The ledger cannot refuse a raw rerun, or one from 0.7.0, if its lines have changed or a motion had named the former issuer. See `a_name_that_has_issued_before_the_activation_binds_later_issuers`.
- Our clients must refuse both records or neither, and they refuse both. See `a_customers_pruned_transfer_from_before_version_4_leaves_its_name_to_the_issuer`.
- They must ask about every account that can have been an issuer. Stopping at the timeout would make issuing impossible. See `an_issuer_that_is_named_before_version_4_in_a_pruned_block_issues_within_its_timeout`.

**Gaps in the rule for founding issuers.** A model that tried it found two reruns that the ledger still takes, from 0.7.0 or without our libraries. If the first run took a `--retry`, its success stands under another label, which the rule does not look up.
If one submission issues in two currencies and both issuers are new, the rule puts back only one former issuer, so the hash never fits. [Version 5](../decisions/the-ledger-knows-the-former-issuers.md) ends both.
We did not mend them, since a further change to version 4's rules could not have been tried by somebody else before they were frozen.

**`conflict` in place of `used` (open).** The same model ran a job again under a new issuer, where the job had both an issue and another account's transfer. Python's `pay` raised `conflict`, although the manual promises `used`. It saw this on a network that 0.7.0 had founded.
The other account has used the name for a job with the former issuer's line, so its record has other contents. From reading the code, the client reports that conflict ahead of the former issuer's record.
Nothing moves, but the message suggests a new name. We have not tried a cure. `known_bug_a_former_issuers_job_with_another_payer_is_called_a_conflict` shows it with the Rust client.
