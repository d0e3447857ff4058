# A stranger's half-sent bodies blocked an adapter's deliveries

## The problem

A model that tested release 0.7.0 found it on real processes. About 500 unfinished requests made every instant payment to the bank expire.

Each route had one room for bodies, which went to whoever came first.

## The fix

Those rooms are gone. A body is charged to [its connection](a-stranger-exhausted-an-adapter-s-memory.md), and the largest holder gives way.

## The test

`a_stranger_takes_bounded_memory_and_shuts_nobody_out` in `crates/cli/tests/paying/adapter/strangers.rs`. It was run with the program of 0.7.0, and failed there.

## What it costs, and what is left

Other banks' adapters show no token, so they count as strangers. Somebody with thousands of addresses can still have their connections closed, and they then connect again.
