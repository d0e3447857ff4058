# Making a sync cheap with 49 validators on one disk

**Problem.** Two syncs lie on each transfer's path, and in tests 49 validators share one disk.

**Measured** with a throwaway C program: 49 threads, each writing 18,500 bytes and syncing 160 times a second for 5 s, on
a virtual machine's ext4 disk (no journal, write-back cache). Two rounds, with scheduling priority over builds that ran
beside them. "Filling" means that each writer also zero-fills another file at the same rate, as it must without pruning.

| Segment | p50, ms | p99, ms | Kernel time a sync, µs |
|---|---|---|---|
| Growing file | 3.18, 3.00 | 6.87, 7.68 | 228, 235 |
| `fallocate`, `O_DIRECT`, `O_DSYNC` | 1.89, 2.64 | 5.23, 5.11 | 150, 186 |
| **Zero-filled, filling** | 1.49, 1.88 | 3.29, 2.94 | 199, 214 |
| Zero-filled, filling, `O_DIRECT`, `O_DSYNC` | 1.77, 2.07 | 2.89, 4.79 | 148, 157 |
| Zero-filled, not filling (what recycling would give) | 1.52, 1.84 | 3.87, 3.01 | 207, 208 |
| The same, `O_DIRECT`, `O_DSYNC` | 1.64, 1.80 | 3.40, 4.55 | 150, 132 |

An earlier round without that priority gave a p50 and p99 of 5.77 and 18.73 ms for a growing file, 3.62 and 14.37 for
`fallocate` with ordinary writes, and 2.00 and 7.42 for a zero-filled one.

**Choice.** Ordinary writes and `fdatasync` into segments that a background thread zero-fills 512 KiB at a time, just ahead
of the log. If the next one is not ready, the log grows a plain file.

**What it costs.** Every byte of the log is written twice. `O_DIRECT` would save about 55 µs of processor time a sync, but was
no quicker, is not portable, and would send every read of recent history to the disk.

**A wrong guess.** The filling was expected to slow the syncs enough to need recycled segments. It made no difference that two
rounds could show, so recycling was not built.
