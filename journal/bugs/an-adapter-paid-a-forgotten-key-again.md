# An adapter paid a forgotten key again

## The problem

The manual of release 0.7.0 stated this limit, and a model that reviewed its promises counted it as a bug. A key paid again after `keep_days`, or after five days if `index.db` was lost.

The adapter took a key's absence from a few weeks of blocks for proof that the key was new. A key has no date, so only the whole chain can prove that.

## The fix

Dropping a block now keeps the place of each of its keys, and of each end of a hold, in the same commit. The index records for which blocks it has done so. Any other block below its base is a gap, whether the index is new, or 0.7.0 has
pruned it after a step back. The adapter reads the keys of its gaps, and pays only afterwards [unless 0.7.0 has left them](an-upgraded-adapter-stopped-paying.md). It stops at the last block before version 3, which had no tags.

A place only says where to look. The answer comes from the proved line in the chain, so a clash of two hashes does no harm. If that block is pruned, the answer is `history_missing`.
A `TxId` without a UETR stays free after `keep_days`, since banks use those again, and its message has a date. An enquiry about an old UETR gets `history_missing` in place of `NOOR`.

| Other option | Verdict |
|---|---|
| Keep each whole payment | It answers without the chain, but leaves `keep_days` little to save. |
| A name or a hash in the ledger for each key | Even 8 bytes take 14 GB a day at every validator at 20,000 payments a second. It would not cover what 0.7.0 has paid. |
| Pay while the gap is being read | An old key would pay again during that time, which is just when callers repeat requests. |
| Refuse all keys while any gap remains | After one lost index on a network that prunes, the bank could never pay again. |

## The tests

`a_key_from_before_all_that_the_adapter_remembers_is_not_paid_again` was an expected failure. `old_keys_get_their_results_whether_the_index_has_dropped_their_lines_or_never_had_them` and a new assertion in `history.rs` fail with the program from before the fix.
That assertion first failed with the fix too, since the test killed its adapter before the index had the payment. The test now looks the payment up first.

On real processes, an adapter of 0.7.0 paid seven keys and forgot six. The new one took over its folder, stepped back and took over again, and paid none of them twice.

## What it costs

The index grows by about 50 bytes for each key, for good, and each payment makes one more query. A new index reads the whole chain before it pays, where it read five days. Neither was timed on a large chain.

## What is left

An index that lacks a block which every source has pruned cannot know its keys. Nothing that the adapter can read then differs between a history in which the key has paid and one in which it is new, and the second is owed its payment.
For the same reason, it cannot tell fast clocks from five days of outage. `a_new_index_under_fast_clocks_pays_no_key_again_whose_block_is_pruned` is expected to fail.

A validator that is silent for a minute counts as one that has pruned, or one dead validator would stop the bank. The adapter asks again each minute, and pays until [a source has the blocks](given-up-keys-stayed-given-up.md). An archive helps only through an observer.

A new index's first reading [has no bound](an-upgraded-adapter-stopped-paying.md).

`a_new_index_pays_no_old_key_again_whose_block_is_pruned_everywhere` and `a_new_index_pays_no_old_key_again_whose_block_only_a_stopped_validator_has` are expected to fail too. A stopped validator looks the same whether it has the block or is gone for good, so no length of waiting ends the second case.

A long hold whose block is pruned shows only as held money, and may have any key. A 404 for its payer could therefore be false, and the adapter answers `history_missing`. `an_unused_key_is_not_found_although_the_block_of_its_payers_long_hold_is_pruned` is expected to fail.
