# An accept, a release and a later line were said to be in no block

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** `outcome` by the payer called a paid accept `pending` for a minute, and then `expired`. It did the same for the release of an expired hold. A later payer of a settled submission heard `pending` for a minute.

**Cause.** The ledger remembers an id only with its first actor, which for an accept is the payee, and remembers no release. The search of stored blocks matched only actors, and walked only submissions.

**Fix.** That search also matches the payer of a successful line, and releases. A validator makes it within the first minute too, if a list of the last minute's ids says that some entry has this one. A release gets its status and its receipt. The others get an error that names the account to ask by.

**Test.** `an_accept_a_release_and_a_later_line_are_never_called_pending_or_expired`. It was seen to fail with the program of 0.7.0.

**What was rejected.** Answering with the accept itself would be unsafe. A payee picks its own ids, and could give an accept the id of the payer's own unpaid submission.

**Cost.** While clients ask about pending ids, a validator reads each new commit once more, and keeps four bytes for each entry of the last minute. A search for an id that no block holds reads every commit with ids of that time.

**What is left.** A validator whose history had a gap in the last minute called such an id pending until [a later fix](a-gap-passed-for-pending.md).

**The archive** answered `unknown` for an accept that its payer asked for, since it looked only for the asker's own ids. If it has none, it now looks for an entry with that id in which the asker has a part, and names that entry's owner. The first version gave the validators' error, with exit status 1.
A model that tried it showed that the asker may have settled a submission with the same id, in a block that the archive lacks. So the answer stays `unknown`, with exit status 4.
`an_archive_tells_a_holds_payer_where_to_find_its_accept` was the expected failure. A search that finds nothing now reads the id's minute of blocks twice.

**A copied id (open).** The same model gave an accept the id of the payer's own submission, and asked the validators. One that was cut off after the accept answered `malformed` with "ask by account", although the others had settled the payer's submission.
The gateway gives that answer as soon as it finds the accept, before it has any proof of freshness. It also gives it while the payer's submission can still settle, so `outcome` exits with 2 where it should say `pending`.
Neither answer says that the payment has failed. The cure would be to name the other account only from a fresh state, and to say beside it that the id is still open. That changes what the payer of an ordinary accept hears in its first minute, and we did not try it so close to the release.
The expected failures are `known_bug_a_cut_off_validator_disowns_a_payers_id_that_an_accept_has_copied` and `known_bug_a_payment_whose_id_an_accept_has_copied_is_not_called_pending`.
