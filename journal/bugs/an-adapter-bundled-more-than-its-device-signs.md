# An adapter bundled more than its device could sign

## The problem

A model that tested release 0.7.0 found it on real processes. With a device that signs 2,048 bytes, most of 400 single payments got `device`.

Up to 100 lines shared a submission, and all failed if it was not signed.

## The fix

After a lasting refusal the adapter halves the submission, and remembers the size that the device then signs.

## The test

`a_submission_shrinks_until_its_device_signs_it` in `crates/adapter/src/paying/sender.rs`. It failed with the fix taken out.

## What it costs, and what is left

A device that refuses everything is asked up to seven times for a payment. The size never grows again before a restart.
