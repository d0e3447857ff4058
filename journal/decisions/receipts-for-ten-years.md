# Receipts for ten years

## The problem

Among 49, each change of keys added 11,300 bytes to every later receipt's file: 5,278, 16,578, 27,878 and 39,178 bytes after none to three.
Yearly rotation would give 5.5 MB in ten years. A checkpoint shortened nothing, and it voided every older receipt and block, since only
retired keys vouched for them.

## Where the range's inner nodes live

Each header now commits to all earlier ones by a Merkle mountain range. Ten years at 100 blocks a second are 3.2e10 leaves. The peaks are at most 35
hashes, and are in the state. The question was where the other nodes go. The first three options were only calculated.

| Option | Cost | Why not |
|---|---|---|
| A file of all nodes | 2 TB in ten years | It needs its own crash safety, repair, download, pruning, cut at a recovery, and objects in the archive. |
| Only the nodes above level 10 | 2 GB | The same machinery, and each proof reads 1,024 headers. |
| Each header holds the nodes that it completes | 64 bytes a block | A block's left siblings are then in older headers, which a pruned validator lacks. |
| **Each header holds the peaks that its parent has joined, and the fold of the others** | 74 bytes a block on average, measured over 1,024 | Chosen |

The header that completes a node shows both its children, and it comes after every leaf below that node. Folding the peaks from the oldest on
makes all that lies to the left of a mountain one hash, which the mountain's last header shows. With the usual fold, from the newest on, a header would need all its peaks.
So a proof reads at most 70 headers, and all of them are after the block. There is no new file, and recoveries, repair, snapshots and the archive needed no change.

It costs this: a gap in a history, between a block and the end of its era, can hold a header that the proof needs. That validator then refuses, and the client asks another.

## What a proof leads to

It could have led to the newest header, with a certificate by today's keys. That proof would lapse with those keys, and needs a second certificate.
It leads to the handoff that ends the block's era, which every later checkpoint pins. So a receipt is renewed once.

That gives a pinned header more weight. An era's id covers only the handoff's parent, so retired keys can make a twin of a handoff with false
ancestors, under which today's certificates still pass. The fingerprint shows it. But a client that follows a recovery from the genesis pinned whatever
its source gave it, so it now refuses a twin of a handoff that its checkpoint holds.

## Blocks before the upgrade

Validators that have pruned cannot hash the old headers, so they cannot agree on a range over them. Leaves are numbered by height, and the missing peaks are zero.
Old blocks stay as they were: the archive follows their hashes to the checkpoint, and a look-up takes the word of f + 1.

## Which handoffs a receipt leaves out

Leaving out all that the folder's checkpoint holds would have broken `verify --genesis` alone for scripts that work today. A receipt keeps as many of
the newest as fit in 6,500 bytes with its finality. Among 49 that is none. After 100 changes, a receipt with or without an ancestry is under 8,000 hexadecimal digits.
The receipt says where it starts, so a checker without the handoffs says that it needs a checkpoint, and not that a signature is wrong.
