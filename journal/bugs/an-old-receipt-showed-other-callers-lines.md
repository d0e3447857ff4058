# An adapter's receipt from before the upgrade showed other callers' lines

## The problem

A model that tested release 0.7.0 found it on real processes. A caller with one account fetched the receipt of its salary, and `verify` printed the whole payroll from it.

A submission of versions 1 and 2 has no proof of a single line, and the adapter took that to mean that it had only one line.

## The fix

The adapter hands out a whole submission only if each of its lines concerns the caller, and otherwise answers `forbidden`.

## The test

`a_receipt_from_before_the_upgrade_goes_only_to_a_caller_whom_all_its_lines_concern` in `crates/cli/tests/operating/adapter.rs`. It failed with the fix taken out. Its first version chose a file whose payers each had a submission of their own, and so showed nothing.

## What it costs, and what is left

Such a caller must ask the adapter's operator for the receipt. The old blocks hash each submission whole, so no narrower proof exists.

`a_caller_gets_the_receipt_of_its_own_line_from_before_the_upgrade` is expected to fail.
