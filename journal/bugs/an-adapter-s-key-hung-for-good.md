# An adapter's key could hang for good

## The problem

A model that tested release 0.7.0 found it on real processes. A key got 504 without end if it had been signed under a fast clock, if validators had pruned the minute of its submission, or after an outage under `--validator`.

The adapter sent the same bytes until validators decided on them, and kept the key's claim meanwhile. In those cases they never do.

## The fix

Once the network has answered twice, ten seconds apart, and the submission still has no end, the adapter begins a new tenure. The fences and the index then decide. A cut-off adapter does not give up, so it does not take the keys from its standby.

## The test

`a_key_that_was_signed_under_a_fast_clock_is_paid_once_that_is_right` in `crates/cli/tests/paying/adapter/keys.rs`. It failed with the fix taken out.

## What it costs, and what is left

Under an overload in which a submission waits for 20 s, the adapter raises its fences and signs all open payments again.
