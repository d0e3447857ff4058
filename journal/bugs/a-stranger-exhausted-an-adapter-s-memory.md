# A stranger could exhaust an adapter's memory

## The problem

A model that tested release 0.7.0 found it on real processes. Without a token, 200 connections of HTTP/2 with unread answers took the adapter to 1.6 GB, and it admitted 20,000.

Connections and streams were limited only by their numbers.

## The fix

Each connection is charged for itself, its open requests, their bodies and its unsent answers. Strangers share 256 MiB and callers 1 GiB. A full room closes the largest connection of the address or caller that holds the most.

The first version passed the script, but resident memory showed two holes. A flood of `HEAD` requests took 1.9 GB, since evicted connections' tasks waited to run while new ones were read. Strangers are now not read from until those have ended.
A caller's 12,288 unread pages took up to 4.7 GB, since they were all built before their connections' tasks ran. A request now stops as soon as its connection is evicted.

These are the highest growths of resident memory in the last run, on a release build. A payment settled after each.

| Load | MB |
|---|---|
| A stranger's 300 connections, with 4,096 `HEAD` requests each | 317 |
| A stranger's 12,000 connections, with two unread answers each | 225 |
| A stranger's 12,000 unfinished heads of 32 kB | 462 |
| A stranger's 3,000 unfinished bodies of 393 kB | 400 |
| A caller's 12,288 unread pages of the feed | 2,213 |
| A caller's 2,000 unread statements of 6,000 rows | 1,196 |

## The test

`a_stranger_takes_bounded_memory_and_shuts_nobody_out` in `crates/cli/tests/paying/adapter/strangers.rs` measures resident memory. It failed with the room made endless.

## What it costs, and what is left

Each request takes a shared lock a few times. The charges are estimates, so resident memory can be about twice a room's size. Evicting a connection drops the answers of all its requests, which callers then repeat.
