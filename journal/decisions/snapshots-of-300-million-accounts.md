# Snapshots and restarts with 300 million accounts

**Problem.** A snapshot of 300 million accounts took 4.9 GB. While it was written, copy-on-write added 4.2 GB of memory, and waits rose to
seconds. A validator must also vote within 20 s of a restart at 100,000 submissions a second, on a disk of 32 GiB.

**Method.** Every figure is one run, on four processors of a shared machine whose load average was 50 to 120. The validators and `bench` shared those four, and
the builds had no link-time optimisation. So waits say little here, and wall times are too long. Bytes and processor times are the useful figures.
No validator ran at the full rate or for 30 minutes.

## The limits

| At 100,000 submissions a second | |
|---|---|
| The log | About 16 MB/s |
| A snapshot, unpacked | 5.3 GB in 79,356 pieces |
| A copy of it at about 5 GB/s; hashing it | 1 s; 0.6 to 0.9 s of one core, measured |
| Giving the process that memory | 1.4 to 13 s of one core, measured. It probably depends on whether the host must supply the pages. |
| A replay, on its leading thread | 1.5 µs a submission, measured |

The plan was to take a snapshot when the log since the last is as large as one. Unpacked, that is every 330 s, and its replay would take 50 s.
So the restart decides: a replay of 50 s of blocks takes 7.5 s, which leaves the rest of the 20 s for loading and for catching up. The period stays
at 40 s, and the snapshot had to become cheap instead.

In the simulator, one of 10 validators on `wan5.toml` made up for 3 s at 100,000 plain transfers a second within 2 s. So the worst restart, at the end of a period, is
estimated at 12 s to open and 8 s to catch up, which leaves no margin. A period of 20 s would save about 6 s of that, for twice the writes. Raising `PIECES_PER_TURN_MAX` to 200,000 gives it.

## What each change gained

| Change | Before | After |
|---|---|---|
| Copy 16 pages at a time, and take them back by the undo records (235d57a3) | 4.2 GB more during a snapshot. A block copied 64 KB for each page that it touched first. | Under 0.1 GB. A commit sends a pointer. |
| Each page holds its own subtree (235d57a3) | A table that outgrew its tree moved 300 MB, and a start hashed each page twice | Only the 1.5 MB above the pages move, and a page is hashed once |
| Bytes in columns, then zstd (7b057f4b) | 4,900 MB, written in 30 s, for 6.7 s of processor | 155 MB, in about 12 s, for 5.3 s. With the transposition inlined, 3.6 s under a lighter load. |
| Load and replay on all cores (7110df61) | A restart took 19 s, with about 2 million submissions to replay | 12 s with about 1.4 million, of which 4.9 s to load. Later, with a faster executor too, 1.1 million were replayed in 2.2 s. |
| Count founding keys in a list, and hash on all cores | A fresh start took 29 s | 14 to 19 s alone, and 26 s with three validators on the four processors |
| Pages in slabs of 63 (cc742326) | 6.4 GB at the start | 6.2 GB |
| Halve the period on a busy, small ledger | Up to 50 s of named payments to replay, which took 30 s at 90,000/s | At most 12.5 s of them at that rate, by the rule. Measured only after 3 million names at 36,000/s: 5.2 s. |
| 256 MiB of undo records | 40 MiB, so about 1.5 s at the full rate | 9.3 s |

**The 155 MB flatter the packing.** A test network's accounts all have one balance, and their holders repeat. Balances that are spread evenly over the magnitudes from 100 to a
billion take 3.1 bytes each. With about 2 bytes for a holder and 0.3 GB of ids and holds, a real ledger of this size would take about 1.9 GB. That is 48 MB/s on average, three times the log,
and 190 MB/s during a validator's turn.

The ledger alone, at the full rate, took 7,192 MB after 200 s of block time and 7,196 MB after 400 s. [The manual](../../crates/settlement/ledger/README.md#memory-at-full-size) has the parts. Its slowest proposal took 20 ms, against a mean of 6 to 7 ms in that
barely optimised build, so no table stalled a block as it grew.

## What was not built

**Writing only the pages that have changed.** In 40 s, some 5 million touches fall on 36,621 pages of balances, so every page changes. Each open hold changes a page of holders, and the ids and holds
turn over within two periods. Only keys would be spared, and the full size has few. Snapshots would also share files, so one bad sector could spoil the newest two at once. It would pay on a ledger with tens of millions of different keys.

**Writing only the cells that have changed.** That would take about 0.3 GB for each period, and would allow a shorter one. It has the same shared base. It is the next step if 1.9 GB in 40 s proves too much for a disk.

## Wrong guesses

- Slabs were expected to save 0.7 GB, since seven pages of 64 KiB seemed to take the room of eight. They saved 0.2 GB.
- Looking up founding keys on all cores gained nothing: 18 s, against 14 s with one thread. Most of a fresh start is the kernel clearing memory, and 4.5 s is that look-up.
- Reading the log ahead on one more thread left the replay at 4.2 µs a submission. It fell to 2 µs once decoding and hashing had left the leading thread too. That gain is shared with changes to the executor, and was not measured apart.

## Restarts behind a snapshot

A network of one validator was loaded and then killed, and its newest snapshot was removed, so that it had more than a period to replay. It had four processors of a shared machine,
and its files were in memory. It had no peers, so **these times leave out catching up**. The two builds ran in turn. The second fetches names and decodes for the next three steps while it executes.

| Seconds | | Before | After |
|---|---|---|---|
| 300 million accounts, and about 3 million of the night's submissions to replay | Loading, which did not change | 5.2, 2.7 | 3.1, 2.2 |
| | Replaying | 6.2, 4.9 | 3.8, 4.3 |
| | Until it votes | 11.5, 7.7 | 7.0, 6.5 |
| 17 million names, and about 1.2 million to replay | Replaying | 5.7, 4.8, 4.4 | 5.7, 5.8, 5.1 |
| | Until it votes | 7.2, 5.5, 6.0 | 7.2, 7.3, 6.1 |

The gain at night is no larger than the noise in the loading. Names gained nothing and may have lost a little, and **they miss their 5 s** there. The kernel's clearing of new memory is about three quarters
of the loading of the large ledger.

On separate machines, snapshots were seen about 80 s apart, which doubles the replay. None is taken while the last is still being written, and reading the code showed two things that could stretch the writing:

- Each step of the chores wrote a fixed share, however long the step had taken. The share now follows the clock, up to 1,000 pieces.
- The writer needed the ledger's lock after every 16 pages, so it stood still during each execution. It now copies 256 pages in a row, and still lets go after every 16.

With files in memory, a snapshot under 70,000 writes a second took 10.8 s before and 10.9 s after, of the planned 10. So the delay did not show there, and only separate machines can tell whether it is mended.

## A start from the genesis

A validator with an empty disk builds the ledger of block 0, even if it then fetches a snapshot. In a profile of that start, one thread spent about a third of all the
processor time on looking up each account's key. The other cores waited for it, and it waited in turn while they hashed.

A small table of recent keys now spares most of those look-ups, and the next accounts are read while the last are hashed. One validator with 300 million accounts under 1,000 keys was
ready after **7.8, 9.1 and 7.2 s, against 19.8, 19.8 and 18.1 s** under a42f231a. The builds had no link-time optimisation, which probably enlarges the gain. They ran in turn on four processors of a busy machine.
The two changes were timed only together.

A wiped validator still throws that ledger away. Restarts from a snapshot do not take this path, and are no quicker.
