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

We weighed using the place that the index keeps of a dropped key to read the first payment again. That gives its amount, but not its earlier returns, which have keys of their own. A return that then counted against
the first payment could let more go back than was paid. `a_late_return_of_a_dropped_payment_leaves_a_later_one_with_its_tag_alone` is the expected failure.
