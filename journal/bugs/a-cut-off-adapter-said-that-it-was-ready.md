# An adapter that could not pay said that it was ready

## The problem

A model that tested release 0.7.0 found it on real processes. All validators were down for a minute, and `/v1/status` still answered 200.

The check of the tenure dropped its errors, and the status looked only at the phase.

## The fix

The status is 503 while the last check of the fence and the index has failed, or none has succeeded for ten seconds. It is also 503 from a device's failure until that signs again, which the adapter tries each second with an order that it never sends.

A network can also prove its latest block and commit nothing. So after three seconds without a block, the adapter asks its own validator, and the others too unless that one is idle. It is not ready if too many for a quorum say that they are stalled.
If they only have work waiting, it asks the network for a block, and is not ready if none comes within five seconds.

A first version went by how long the validators' work had waited. That failed among four clocks that were days apart, since each commit of an empty proposal set that time back to zero.

## The test

`nothing_is_signed_for_a_caller_that_has_hung_up_and_a_cut_off_adapter_is_not_ready` in `crates/cli/tests/paying/adapter/keys.rs`. It failed with the fix taken out. The test with SoftHSM has the device.
`an_adapter_is_not_ready_while_anybodys_payment_waits_on_a_stalled_network` fails with the program from before the look for stalls.

## What it costs, and what is left

The adapter makes one more proved read each second. On an idle network it also asks its own validator for its status every three seconds. A stall that no validator knows of shows only once somebody has submitted something.

An idle network commits nothing either, so only a submission tells the two apart. We weighed a trial order from each adapter every few seconds, and rejected it, since no network with an adapter would ever be idle again.
`an_adapter_is_not_ready_on_a_network_that_proves_its_latest_block_but_commits_nothing` is the expected failure.

Silence looks like a slow answer at first, so no status can show a cut at once. One that asked the network itself would let anybody without a token make the adapter read. `an_adapter_is_not_ready_from_the_moment_at_which_it_is_cut_off` is expected to fail.
