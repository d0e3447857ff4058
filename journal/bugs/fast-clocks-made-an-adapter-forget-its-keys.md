# Fast clocks made an adapter forget its keys

## The problem

A model that tested release 0.7.0 found it on real processes. All clocks ran 40 days fast for a few seconds. A repeat of a key that was seven seconds old then paid again.

The index dropped lines by the earlier of block time and the wall clock, and one time server moves both. Nothing checked afterwards that it still reached five days back.

## The fix

A line now goes only once it is old by the adapter's running time too. A table of samples in the same database keeps that time, so it is restored together with the rows.

The index also stores the time up to which it has not read the chain, and a key counts as unused only if that is over five days ago. Otherwise the adapter reads earlier blocks, or answers `history_missing`.
That mends an index which 0.7.0 has emptied. An index that is made during such a spell does not count the gap between the two blocks at its beginning. Both cases were tried on real processes, with a step back to 0.7.0.

Reusing the validators' record of running time was rejected, since it is a file of its own, which a restore could pair with another database. A raw monotonic clock was tried so that a test could hurry it, but the library reads that clock past any preloaded one.

## The test

`a_key_is_forgotten_only_once_it_is_old_by_running_time_too` in `crates/adapter/src/books/tests.rs`. It failed with the fix taken out. The test of a pruned network had expected pruning by the clock alone, and now lets running time pass too.

## What it costs, and what is left

After the upgrade nothing is pruned for `keep_days` of running, so the index can grow to twice its size once. An adapter that loses its index during the spell, on a network that has pruned the days before, cannot tell the spell from a long outage.
