# An adapter paid after it had answered 404

## The problem

A model that tested release 0.7.0 found it on real processes. The adapter paused for two seconds. Callers hung up, asked, and got 404, and about half of those payments were then made.

The abandoned request was still read from its closed socket, and was signed during the look-up's reads.

## The fix

Under the key's claim, the adapter now asks the system whether the connection has been closed, and signs nothing if so, or if the request was cancelled. A look-up takes the claim and reads the index once more before it says no. So a request either holds the claim before its caller hangs up, and the look-up waits for it, or it is never signed.

Holding the claim through the whole look-up and refusing those who wait was rejected, since a caller that polls would keep its own payment from being made.

## The test

`nothing_is_signed_for_a_caller_that_has_hung_up_and_a_cut_off_adapter_is_not_ready` in `crates/cli/tests/paying/adapter/keys.rs`. It was run with the program of 0.7.0, and failed there.

## What it costs, and what is left

Each payment makes one more system call. If a proxy keeps its own connection open and delivers the request after the 404, the adapter receives exactly what it would from a caller that pays after a 404, which it must serve. Such a request is still open, as the guide has always said.
