# An adapter's look-up gave another account's payment

## The problem

A model that tested release 0.7.0 found it on real processes. Two accounts had used one key, and `?from=12` answered with the payment of account 8.

The look-up took the first line of any of the caller's accounts.

## The fix

One resolver now serves JSON and ISO 20022. It takes all that a request names, and finds none, one or several. Without `from`, several give `incomplete`.

## The test

`a_look_up_gives_the_named_payers_payment_and_prefers_one_that_has_paid` in `crates/cli/tests/paying/adapter/keys.rs`. It was run with the program of 0.7.0, and failed there. See also `with_three_keys_for_everybody_an_answer_agrees_with_all_that_was_asked` in `crates/adapter/src/books/tests.rs`.

## What it costs, and what is left

A caller whose accounts share a key must give `from`.
