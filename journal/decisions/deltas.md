# A start applies deltas to a snapshot

**Decision.** After every 100,000 transfers, and at a planned stop, a validator saves the cells that have changed. A start writes them into the snapshot's pages before it hashes those, and builds its indexes on all cores.
At the night's load, a killed validator voted again after 2.5 s.

## The problem

Release 0.8.0 took 20 to 44 s to return in the night. It replayed up to 50 s of blocks on one thread, which was 88% of its start, and then had all that time to catch up on.
A snapshot cannot come more often: with real-looking balances, that of 300 million accounts takes 1.4 GB.

## The options

| Option | Verdict |
|---|---|
| Save changed pages | Not built. A second of the night touches most of the 73,000 pages of the accounts. |
| Save each block's new cells in the log | Not built. It puts copying on the executor's thread, saves a busy cell once for each block, and changes a format that 0.8.0 must read. |
| Apply deltas to a loaded ledger | Not built. It hashes a large part of the leaves twice, and must undo and redo the indexes. |
| **Apply deltas to the pages while they load** | Chosen. Each page is hashed once, and each index is built once. |
| Map the state from disk, or hand memory to the next process | Not built. It would save the remaining 1.3 s, and tie releases to one layout. |

A delta holds values and not differences. So it applies to any state between its ends, and need not line up with the snapshots. The executor's thread only notes the numbers of the written cells.
The chores copy 4,096 cells at a time under the read lock, and go back to the delta's block by later blocks' undos, as a snapshot does.

## What each step gained

`examples/start.rs` has 300 million balances of all magnitudes, 118 s of the night's mix, and a million open holds. The start had eight virtual cores of a Zen 5, whose other cores were full, and its files were in the page cache.
Its snapshot is 25 s old, which is about the mean. Its last delta is 200,000 transfers old, which is twice the worst case now.

| Build | A start, in seconds |
|---|---|
| Deltas, with the indexes built on one thread | 7.3; 8.4; 7.6 |
| The indexes of holds, ids and keys on all cores, the ids checked beside the pages, and two copies of each page spared | 3.5; 2.6; 3.0 |
| The same, once the replay hashed on a second thread | 2.2; 2.6; 2.4 |
| That build without its deltas | 9.3 |

**We guessed wrongly that the replay was all that mattered.** With millions of holds, filling their queues and their index one by one took about 4 s. A test network's first minute hides that.
After that cure, loading took 1.45 s with all cores busy, and replaying 200,000 transfers another 1.5 s. So the deltas went from every 200,000 transfers to every 100,000.

We also tried two plain loops in place of the transposition that unpacks a page, in the hope that the compiler would vectorise them. They took 29 and 45 µs for a page, against 7.6.
What is left of a load is spread evenly: the kernel's clearing of memory, zstd, that transposition, BLAKE3 and copies.

## On running networks

These are single runs on one full machine, with `wan5.toml`, the night's writes and no reads.

| Network | Fault | Result |
|---|---|---|
| 4 validators, 300 million accounts, 100,000/s | One is killed after a minute, and started at once | It loads in 1.4 s, replays in 0.2, votes after 2.5, and is level after 3.1. The p99 of the run is 190 ms. |
| 13 validators, 2 million accounts, 50,000/s | Four are killed, and started 3 s later | They are ready 2.1 to 2.4 s after their start. |
| The same | One is, and is then stopped for 12 ms in every 20 | It is ready after 3.1 s, is level after 4.6, and then stays within 22 blocks without fetching. |

On 49 separate machines at the night's full load, 16 validators were killed together in one run. All were ready 1.6 to 3.0 s after their start. The outage itself still cost a p99 of 2.1 s.
The thread of the chores, which writes snapshots and deltas, took 0.21 of a core.

## What we did not build

The plan was also to open the links first, to spool the live stream to disk meanwhile, and to let a laggard fetch deltas from its peers. The runs above gave no reason to.

- A laggard's executor was the limit, with its thread full, and not its fetching. It gained 300 blocks in a second, even on the first network.
- Fetched batches have no parity, need no decoding of pieces, and skip the signature checks. So on a narrow line or a slow machine, the live stream costs a laggard more than fetching does.
- Links that come first would save the 0.3 to 0.5 s of a handshake. But the links go by epochs that the start has yet to read.

One fault did show. A validator may vote once it has what its peers held at its start, and it then took its clients back although it was up to 200 blocks behind. In the simulator, their payments waited 1.1 s.
It now refuses them until it is within eight blocks. Our first rule estimated the lag from the pace of proposals, which was too low, and left 1.0 s.

## What it costs

Deltas took 14 MB a second in that benchmark, in which no hold is accepted within its own delta. That is nearly as much as the log, with a sync for every 512 KiB. They are not compressed, since most of their bytes are hashes.
We have not measured what those syncs add to the log's on a real disk.

A validator that has no snapshot yet applies its deltas to the genesis. For 300 million accounts, that alone takes 7 to 19 s.
A start no longer reads the blocks before its last delta, so damage there is found by the scrub or by a reader.
