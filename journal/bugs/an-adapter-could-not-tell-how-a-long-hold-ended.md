# An adapter could not tell how a long hold had ended

## The problem

A model that tested release 0.7.0 found it on real processes. After a lost index, a hold of seven days gave 504 for good, and its tag had no entries, although its end was in the feed.

Holds and tags were found only through the placing line, and the ledger forgets a hold soon after its deadline.

## The fix

The index now [keeps or fetches the placing line](an-adapter-forgot-the-keys-of-long-holds.md). If that is pruned, the hold is answered from its ending line.

## The test

`a_long_hold_keeps_its_key_and_its_end_after_a_lost_index` in `crates/cli/tests/paying/adapter/keys.rs`. With the program of 0.7.0 it failed before these assertions. `history.rs` has the answer from the ending line.

## What it costs, and what is left

A hold that is known only by its end has no `expires_at`, and `/v1/tags` does not list that end, since only the placing line says truly what the tag was.

No adapter can mend that. An expiry's line and the ledger's record have no tag, and a payee can write any tag into its answer. Refusing every look-up by tag while such an end exists would deny five days of sound answers.
`a_tag_has_the_end_of_a_hold_whose_first_block_is_pruned` is expected to fail.
