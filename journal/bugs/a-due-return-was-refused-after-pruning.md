# An adapter refused a due return after pruning

## The problem

A model that tested release 0.7.0 found it on real processes. A payer had used a tag twice. The index had dropped the first payment but not its return, and refused the return of the second.

Returns were counted against all payments with the tag, even later ones.

## The fix

The lines are taken in order, and a return counts only against what was paid before it.

## The test

`a_return_counts_only_against_what_was_paid_before_it` in `crates/adapter/src/books/tests.rs`. It failed with the fix taken out.

## What it costs, and what is left

If the first payment's return comes after the second payment, nothing says which it returns. It then counts against the second, which errs on the side of returning less.
