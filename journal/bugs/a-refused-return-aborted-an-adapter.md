# A refused return aborted an adapter

## The problem

A model that tested release 0.7.0 found it on real processes. An account got its old key back, and a return from it was refused. The process ended with a panic.

The check of the tenure indexed its fences by a key that had been left out at the start.

## The fix

A payment now [begins a new tenure](a-new-key-for-the-named-account-stopped-an-adapter.md) for a key without a fence, and the check no longer indexes.

## The test

`new_keys_for_some_accounts_hold_up_no_payment_and_make_none_a_repeat` in `crates/cli/tests/paying/adapter/new_keys.rs`. With the program of 0.7.0 it failed before this step, so only the script has shown this bug alone.

## What it costs, and what is left

Nothing that was measured.
