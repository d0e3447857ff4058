# An adapter called a payment rejected that had been made by hand

## The problem

A model that tested release 0.7.0 found it on real processes. An operator paid a rejected payment with `transfer --tag`. The adapter still answered 422, so the bank would have paid under a new key.

It took the first line with the key.

## The fix

[The resolver](a-look-up-gave-another-account-s-payment.md) prefers a line that has moved or holds money to its payer's rejected ones. If that line differs from the request, a repeat gets `conflict`.

## The test

`with_three_keys_for_everybody_an_answer_agrees_with_all_that_was_asked` in `crates/adapter/src/books/tests.rs`. It failed with the fix taken out. See also `a_look_up_gives_the_named_payers_payment_and_prefers_one_that_has_paid` in `crates/cli/tests/paying/adapter/keys.rs`.

## What it costs, and what is left

Nothing that was measured.
