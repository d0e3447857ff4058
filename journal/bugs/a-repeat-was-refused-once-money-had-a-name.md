# An adapter refused a repeat once the money had a name

## The problem

A model that tested release 0.7.0 found it on real processes. A key had paid in `XXX`. After the members named that money, its repeat got 400, which says that the key is unused.

The currency was checked before the key was looked up. The adapter also went on showing `XXX` until somebody paid under the new name.

## The fix

An order in `XXX` from an account of the first currency is now looked up, and is refused only if it is new. While that money has no name, the adapter asks for one each second.

## The test

`a_key_that_paid_nameless_money_is_still_known_once_that_has_a_name` in `crates/cli/tests/paying/adapter/keys.rs`. It was run with the program of 0.7.0, and failed there.

## What it costs, and what is left

On a network without currencies, the adapter makes one more read each second.
