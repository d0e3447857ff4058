# Downloads that never ended

**Problem.** With 20 million accounts and 30 s of history, a wiped validator was still at height 0 after 320 s. A source reread the file's table for each piece and charged the
peer for it, so the time grew with the square of the size, and the snapshot was pruned first. With that patched, the validator was 10,000 blocks behind after each download, and began another.

## Choices

**Tables are cached** by the file's height and its last eight bytes, which hold the table's checksum. So nothing has to be invalidated.

**Pages land in any order.** Each has its own Merkle path. In order, the 4 MiB for waiting pieces allowed 28 MB/s at a round trip of 150 ms. Now the limit is the sources' rations: twelve
sources among 49 give 49 MB/s together, which is 40 s for 1.9 GB. The rations were left alone, because they are what keeps serving from slowing payments.

**Requests pin.** Only a quarter of the validators hold a given snapshot, but the laggard asks any of them for the blocks after it, and 17 answers of `pruned` start another download. So a download
reminds all peers, and all keep the blocks. Pins name no peer: sixteen liars with one pin each could cover every snapshot anyway. Their bounds are three files, and the span of log that lies between two kept snapshots.
If liars pin everything, an honest download has four periods instead of about seven.

**Snapshot or blocks.** A wiped validator cannot know the blocks' size, and must not take a peer's word for it. The snapshot's first piece is proved, and holds the count of all submissions and of the pieces.
Bytes alone would still loop on a tiny ledger, whose snapshot always wins. So a snapshot that is not needed must also skip two periods.

## Results

One run each, with 30 s of history and 1,000 keys. All validators and `bench` shared four processors of a busy machine, over loopback. Each download had one source, and every answer was right.

| Network | Load | Download | From the wipe to voting |
|---|---|---|---|
| 4 validators, 20 million accounts | 50,000 transfers/s, 20 to a signature | 4.0 s | 16 s |
| 3 under `raft`, 300 million | 60,000/s, 30 to a signature | 25 s, for 3.1 s of the source's serving thread | 61 s, of which 19 s to build the genesis |

These snapshots took only 13 and 90 MB, so the downloads were limited by the number of pieces, at up to 2,900 a second. Neither ran over a real line.

## What failed

- **Asking for pieces in their order.** Packed pages of holders take a kilobyte, and pages of keys 66. Where one table gave way to the next, a slow line was asked for far too much, and its test failed.
  Pieces are now asked for by their reversed bits, which mixes the tables evenly (c759f8db).
- **Counting unpacked bytes as progress.** Three liars that each sent one page of keys a second then passed for a slow line. A piece now counts for 64 KiB at most, unless it took more. They still passed until
  wide cells were packed by their own columns. Liars that send just over 2 Mbit/s can hold a download for up to five minutes; nothing but a race would tell them from a slow line.
- **The tests went blind.** Their accounts were all alike, so packing shrank their snapshot to almost nothing, and the tests of slow lines passed without meaning. Giving those accounts random keys and balances exposed both faults above.
