# Proving old heights and taking snapshots without copying the accounts

**Problem.** The ledger runs ahead of the certified height, so even a read of the latest state is a read of the past,
and needs the Merkle nodes of that height. Snapshots need the same past, for seconds, on another thread.

**Options for old proofs**, weighed on paper for 2 million accounts and 80 blocks a second of 250 transfers.

1. Keep every overwritten node: about 100 KB a block, so 80 MB for 10 s.
2. Keep only old balances and rehash what has changed since: tens of milliseconds for one read 10 s back.
3. Keep old balances, and old nodes from the roots of 64 KiB pages upwards. A read rehashes one page.

**Choice.** The third. Measured with the `speed` example, a read takes 13 to 17 µs at the certified height and 91 to
184 µs 960 blocks back. Balances and keys are separate tables, so a transfer rehashes no key, and only the 16 MB of
balances change under a snapshot. The page is also the unit of copy-on-write and a snapshot's piece.

**What it costs.** A proof has two paths and 2.8 KB. The trees have a fixed depth, which limits the accounts to 2^25.

**A wrong guess.** Copying the pages of balances after a snapshot was expected to take a few milliseconds. The slowest
block took 47 to 94 ms in four runs, because nearly all pages are written at once and this virtual machine is slow to
fault in fresh memory. With a spare page set aside for each at the start, it takes 1.2 to 3.9 ms, and the ledger is 14 to
17 MB larger. Smaller pages would have spread the same faults over more blocks and slowed every write; they were not built.
