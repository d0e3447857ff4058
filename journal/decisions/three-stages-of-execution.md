# Three stages of execution

## The problem

Among 49 real machines, the executor's thread was 52 to 67% full in the night. A machine that lost half its time could not keep up, and a validator that
had been away returned slowly or never. Of that thread's time, BLAKE3 took 29%, the search for ids 15%, decoding 8% and allocation 7%.

## The design

[No stage may wait for a helper](late-helpers.md), so the work became a pipeline of three threads.

- The **preparer** decodes, and hashes ids and contents. It decodes each payment into the memory of an earlier one.
- The **executor** decides outcomes under the ledger's lock. At a block's end it copies out the leaves that have changed.
- The **hasher** brings the trees up to date from those copies, hashes the entries, and completes the header.

The state depends on hashes in two places. It holds the peaks of the headers' mountain range, which only the hasher now keeps. And a new era is named after
its parent block, so the executor waits for the hashing at an epoch's end. It also waits before it undoes a fork. To wait means to work through the hasher's
queue itself, unless the hasher is at it. So the ledger still has no threads, and the simulator runs the same code on one.

Each tree has its own lock, and may be some blocks behind its cells. A proof already hashed again every leaf that had changed since its height, so it is right
however far the tree has come. The random runs check that with a ledger whose hashing is five proposals behind. Stored chains of every version replay to the same headers.

A replay at a start hashes on a second thread too, and a laggard's proposals pass the same three threads as live ones.

### Most searches for ids were for nothing

An accept is late if a later try of it has been refused, and such a refusal leaves a memo for its second. So each accept hashed about six keys one by one, allocated for
each, and missed the cache for each. That was most of the 15% that we had put down to ids. The ledger now keeps the time of the latest refused try, overall and in 4,096 buckets,
and searches only if that is later than the submission's own.

## The roofline

These are for one submission of the night among 300 million accounts, in blocks of about 1,500, by counting.

| Stage | What bounds it | Floor in µs |
|---|---|---|
| Preparer | 4 compressions of BLAKE3, and writing 600 bytes that another core has read | 0.4 |
| Executor | About 8 lines of memory on different pages, at 100 ns each with four page walks at once, 1 KB of copies, and 2,500 instructions at 2 a cycle | 0.9 |
| Hasher | About 50 compressions at 14 ns in 16 lanes, and 7 lines of memory on different pages | 0.9 |

## Results

All figures are from a virtual Xeon of the Ice Lake generation, whose 32 cores ran a load of 50 to 80 in other work. They vary by a quarter.

| µs for a submission, which is also tenths of a core in the night | One thread before | Preparer | Executor | Hasher |
|---|---|---|---|---|
| Ten real validators on `wan5.toml` at 62,000 a second, with 2 million accounts and blocks of 700, at real-time priority, one run each | 4.8 | 1.1 | 1.9 | 1.3 |
| Their allocations for each submission | 4.0 | 0.23 | 0.19 | 0.37 |
| A real validator alone with 300 million accounts, at 52,000 a second in blocks of about 200, one run each | 6.9 | 1.0 | 2.9 | 2.5 |
| Its allocations for each submission | 5.1 | 0.24 | 0.50 | 0.74 |
| `speed 300000000 1000 night`, side by side on a crowded machine, before the prefetches were regrouped | 8.2 | 1.1 | 3.6 | 2.5 |
| The same by itself on a less crowded one; the stages with the final prefetches, but before ids are forgotten | 4.8 | 1.1 | 2.6 | 2.2 |

So the fullest of the three has over twice the room, and is still 2 to 3 times its floor. The remaining allocations are for each block, for each 128 submissions, and for the queues of deadlines.
Among 49 real machines, in one run that carried only 57% of the night, the executor took 0.13 of a core and the hasher 0.10. By proportion that is 0.23 and 0.18 in the whole night.

## What was tried

**How the hasher gets its leaves.** It could read the live pages, but only under the ledger's lock, which would stop the executor just as long. It could keep its own cells, which is 4.8 GB more.
Copying costs the executor about a tenth of its time.

**Prefetching in the stage before.** A prefetch fills only its own core's cache, and finding a cell needs the ledger's lock. So it stayed in the executor.

**How to space the prefetches.** We expected one line's prefetches between each two lines' work to be best. But on a virtual machine a prefetch waits for its page walk, and walks overlap only if they
are close together. These are the executor's medians from one process, which changed the group with each proposal.

| Lines in a group | 2 | 4 | 8 | **16** | 32 | 64 |
|---|---|---|---|---|---|---|
| µs for a submission | 2.42 | 2.37 | 2.27 | **2.24** | 2.28 | 2.26 |
| With the whole leaf of each balance, for the later copy | 2.46 | 2.44 | 2.38 | 2.37 | 2.29 | 2.40 |

**Version 5's slower tagged holds.** An accept reads its hold's labels from a second cell, which nothing prefetched. That one load was 3% of the executor, and is now prefetched. The rest is the format's:
a hold and its accept each write one more cell of 96 bytes, whose leaf must be hashed.

**A queue of deadlines without a tree** would save about 5% of the executor and most of its remaining allocations. It was not built, since refused groups of lines could then make it grow without bound.

## What it costs

- The three threads together take about as much as the one did, so the gain is room and not processor time.
- A large proposal wakes two more threads. With one validator and blocks of 200, its wait for execution rose from 2.5 to 3.4 ms. So a proposal of up to 48 KiB that finds the stages idle stays on one thread.
  A lone validator at 105,000 a second, whose blocks hold only 145, therefore still has an executor of 0.48 cores, against 0.60 before. It hands over more as it falls behind.
- A proved read may wait about a millisecond for a tree, and keeps the executor waiting meanwhile.
- Up to six proposals are under way in decoded form, at about 2 KB for each submission. At first only their number was bounded, so a laggard with the largest proposals could hold 400 MB by our estimate.
  Now their batches may come to 3 MiB, which is one and a half of the largest. Proposals of over 1.5 MiB therefore pass the stages one at a time, as they did in release 0.8.0.
- Names are still fetched from the disk by the executor, since a commit changes which pages must be searched. A submission with a name still allocates.
