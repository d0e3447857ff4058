# A new key for an account stalled its payments for a minute

## The problem

A model that tested release 0.7.0 found it on real processes. The account's next payment took 61 s, and so did others that shared its submission.

The adapter signed with the key that it remembered. The refusal `unauthorised` is not final, so it sent the same bytes until they lapsed.

## The fix

At the first such refusal it forgets those accounts' keys and raises its fences, which kills the bytes, and signs the lines anew. The script's payment took 0.3 s. An answer to a hold also reads the key again before its second try.

## The test

`new_keys_for_some_accounts_hold_up_no_payment_and_make_none_a_repeat` in `crates/cli/tests/paying/adapter/new_keys.rs`. With the program of 0.7.0 it failed before this step, so only the script has shown this bug alone.

## What it costs, and what is left

All payments pause for up to a second and one raise of the fences. A key without accounts gets no new fence, which [needed a fix of its own](an-old-key-came-back-and-paid-twice.md).
