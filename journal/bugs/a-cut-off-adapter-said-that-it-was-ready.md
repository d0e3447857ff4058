# An adapter that could not pay said that it was ready

## The problem

A model that tested release 0.7.0 found it on real processes. All validators were down for a minute, and `/v1/status` still answered 200.

The check of the tenure dropped its errors, and the status looked only at the phase.

## The fix

The status is 503 while the last check of the fence and the index has failed, or none has succeeded for ten seconds. It is also 503 from a device's failure until that signs again, which the adapter tries each second with an order that it never sends.

## The test

`nothing_is_signed_for_a_caller_that_has_hung_up_and_a_cut_off_adapter_is_not_ready` in `crates/cli/tests/paying/adapter/keys.rs`. It failed with the fix taken out. The test with SoftHSM has the device.

## What it costs, and what is left

The adapter makes one more proved read each second. A network that proves its latest block but commits nothing shows only once a payment has been given up.

An idle network commits nothing either, so only a submission tells the two apart. We weighed a trial order from each adapter every few seconds, and rejected it, since no network with an adapter would ever be idle again.
`an_adapter_is_not_ready_on_a_network_that_proves_its_latest_block_but_commits_nothing` is the expected failure.
