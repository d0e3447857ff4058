# An adapter forgot the keys of long holds

## The problem

The manual had stated this limit, and a model that tested release 0.7.0 showed it on real processes. Six days into a hold of ten, an adapter without its index answered 404 for the key, and a repeat placed a second hold. With `keep_days = 5` it took no fault at all.

The index read and kept five days from a hold's placing, although a hold lasts up to 31.

## The fix

A key now counts until five days after its hold has ended. Pruning stops at a block until that is so for all its holds. A new index pays once it has five days, and reads 31 more in the background.

While it lacks those, it compares the payer's held money with the holds that it knows, and looks for ends without a placing line. If anything is unexplained, it waits for the older blocks, or answers `history_missing` if they are pruned.
That affects only a 404, and a hold that could be a repeat by its length, amount and payee. Reading back only to the oldest open hold was rejected, since it misses one that was accepted yesterday.

## The test

`a_long_hold_keeps_its_key_and_its_end_after_a_lost_index` in `crates/cli/tests/paying/adapter/keys.rs`. It was run with the program of 0.7.0, and failed there. The end of `history.rs` has the pruned case. It failed with the fix taken out.

## What it costs, and what is left

One long hold keeps up to 36 days of lines, whatever `keep_days` is. A new index reads seven times as much of the chain. While older blocks are missing, the first 404 after a start waits for one pass over the index. None of that was timed on a large chain. [A later change](an-adapter-paid-a-forgotten-key-again.md) keeps all keys for good.
