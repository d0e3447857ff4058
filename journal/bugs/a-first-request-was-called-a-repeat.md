# An adapter called a first request a repeat

## The problem

A model that tested release 0.7.0 found it on real processes. When a tenure ended, a few requests that had made their payments got `"repeat": true`.

They found their own lines in the index, and any line from there counted as an earlier request's.

## The fix

A request remembers the submissions that were signed for it, and knows its own line by them.

## The test

`new_keys_for_some_accounts_hold_up_no_payment_and_make_none_a_repeat` in `crates/cli/tests/paying/adapter/new_keys.rs`. It failed with the fix taken out.

## What it costs, and what is left

Each payment has one more small allocation.
