# A new key for the account in adapter.toml stopped all payments

## The problem

A model that tested release 0.7.0 found it on real processes. The adapter answered `superseded` for every account, and `wrong_key` after a restart.

It could find a key's fence only through that one account.

## The fix

It now turns to another account that it remembers with the key. If it knows none, the tenure leaves that key out, and a new one takes it up as soon as an account that has it pays or is asked about.

## The test

`new_keys_for_some_accounts_hold_up_no_payment_and_make_none_a_repeat` in `crates/cli/tests/paying/adapter/new_keys.rs`. It was run with the program of 0.7.0, and failed there.

## What it costs, and what is left

A wrong `account` in the file is now a line in the log, and stops nothing. The status says `wrong_key` only while no key has an account.
