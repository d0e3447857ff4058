# A retry paid lines that release 0.4.0 had retried under another name

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** Under 0.4.0, refused lines were paid under `wages-again`, as its manual said. After the upgrade, `retry_list` and `transfer --retry` paid them again.

**Cause.** Only `submit --only-refused` knew that an old refusal may have been paid under any name.

**Fix.** The guard is in the library, where every retry checks its refusals. A closed name with no claim and no `NAME+refused` is retried only with `checked_unpaid`, by which the caller states that a statement shows it as unpaid.

**Test.** `an_old_refusal_is_retried_only_once_its_payer_has_checked_that_no_other_name_has_paid_it`. It was seen to fail with the program of 0.7.0.

**Cost.** A program that retries payments from before 0.7.0 must now give that word.

**Why that stays.** A payment under another name has nothing that ties it to the refusal. Its payee may have been mended, or its amount split, so no search of the payer's movements can rule it out. Only the payer's own books can.
`an_old_refusal_that_was_never_paid_is_retried_without_its_payers_word` is expected to fail.
