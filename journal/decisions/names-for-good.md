# Keeping names for good

**Problem.** Release 0.3.0 kept a name in memory for 7 days. On day 8 `transfer --name` paid again and exited with 0. A
killed job whose first blocks were pruned could not finish, because a duplicate was answered only with a receipt. One
account could use up its member's million names, which also stopped the member's freezes. And a look-up of a new name
read all history.

**Options**, weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Put a date in the name, and refuse old dates | `invoice-17` has no date, and a killed job could not be finished after it |
| Carry all names in every snapshot, sorted, and search the snapshot | 100 million names would be 7.6 GB to write every 40 s |
| A Merkle map on disk, which could also prove a name's result | A path of hashes and of writes for each name, on the executor's thread, and a new kind of proof in both clients |
| An embedded B-tree or LSM library | A B-tree writes a page for each random key. The LSM stores that we know start threads and own their files, so they cannot run on the simulator's disk. |
| **A hash-chained book of pages, with an index that is no part of the state** | |

**Choice.** It is the register of ids again, without the forgetting. Only the open page and uncommitted names are ever
undone, and they are in memory. A closed page never changes, so a snapshot need not repeat it, a download fetches only
the pages that it lacks, and one damaged page is mended from any peer. The index can be thrown away and made again.

**Figures.** `cargo run --release -p switchyard-replica --example names`, on one core of a 32-core machine with a load
average of about 30, with the files in the page cache. Times are the executor's, for each submission.

| Names held | A new name, no filters | With filters | A rerun in order; scattered | Resident memory |
|---|---|---|---|---|
| 1 million | 10.7 µs | 5.0 µs | 6 µs; 28 µs | 63 MB |
| 3 million | 16.3 µs | 5.7 µs | 8 µs; 21 µs | 71 MB |
| 7 million | 21.1 µs | 6.5 µs | 10 µs; 26 µs | 82 MB |
| 15 million | 23.5 µs, in another run | 11.2 µs | 9 µs; 32 µs | 82 MB |

A payment without a name took 1.9 µs before there were any names, and 1.4 to 2.1 µs after. A name takes 92 bytes on disk,
and 3 to 8 µs of the chores' thread. Opening 15 million takes 33 ms. Reads that miss the page cache were not measured:
each will cost one access of the disk for every index file of more than 4 million names.

**Limits by the day.** A limit on names held would be reached for good, so the limit is on new names. It needs a count for
each account under the state root, which is a third table of the same shape as the balances. A bucket that refills
steadily was rejected: a refused submission could be included a few seconds later, so no refusal would be final. With
counts that only rise within a day, a refusal is final unless the submission's window crosses midnight, and then it is `Full`.
For the same reason a frozen account is not refused as such, since it may be thawed. Its wasted names are counted instead.

**What it costs.**

- A result whose block is pruned has no proof. It rests on the word of more validators than can lie.
- Execution now reads the disk. If that fails, the validator stands still until it has mended the page.
- A member's orders have no limit, so a member can grow the book with named orders.
- `audit` keeps every name in memory, as it does every block's hash.
- Names that had lapsed under 0.3.0 are not in the state, so the ledger cannot bind them. The validators that hold their
  blocks do so at the door: see [a payer's month](../checks/a-payers-month.md).

**Wrong guess.** That one cached read for each index file would be too cheap to matter. It was half to two thirds of a new
name's cost, which is why the shorter files have filters.
