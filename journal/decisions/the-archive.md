# The archive

**The problem.** Ten years of history take over a petabyte on each validator. Pruning ended auditing, since `audit` could start only at the genesis
and read only from live validators. It also kept every block's hash and every name in memory.

## How archivers agree

| Option | Why not, or why |
|---|---|
| Ranges at fixed heights, under fixed names | Two observers' commits can end at different blocks, so they would not write the same bytes. The newest blocks of a quiet network would wait for their range to fill. A recovery would need the same names again. |
| One manifest that is replaced | It grows without end, and the bucket could not be locked against overwriting. |
| A lease for one archiver | It rests on clocks, and a paused archiver still writes late. |
| **A numbered index, whose entries are created only if absent** | It is chosen. Nothing is replaced, a kill leaves only unnamed objects, and a recovery is one more entry. |

It costs a store with conditional writes, and about 25 small reads to find a height among ten years of entries.

The first plan was to write from the observer's `Follower::apply`. The archiver reads the observer's own log instead, on a thread of its own.
An outage then needs no queue, and a restart needs no saved position.

## When validators read back

Reading a range back as soon as it is written needs a watermark on disk, and says nothing about the archive a week later, when the blocks are deleted.
So a validator reads blocks back only when they are due. Its start knows nothing, and so cannot prune its way out of a full disk.
Each validator also downloads the whole chain once. Comparing only the index's headers would be far cheaper, but would not find a lost object.

## Answers that an archive cannot give

An id whose whole window is archived looks safe to call "not found". But the archive may end on a chain that was given up, and the id may belong to another
first payer. So `receipt --archive` only ever says `unknown`. Blocks from before a checkpoint count only once hashes lead from them to a header that it holds,
because whoever has both the retired keys and the bucket could write any history.

## The audit's speed

The chain had 3.6 million singly signed transfers among 2 million accounts, about 125 in a commit, sealed by one validator. The audit ran on four
processors with AVX-512 IFMA, of a machine that was heavily shared, so these are processor seconds. Deriving the test network's 2 million keys took 15.6 to 18.6 s of each run.
A founded network has no such cost, and the rates leave it out.

| Signatures are checked | Seconds in three runs | Transfers a second for each core |
|---|---|---|
| A commit at a time | 57.1, 50.8, 49.0 | 94,000 to 112,000 |
| 512 KiB at a time, across commits | 39.3, 37.8, 37.7 | 163,000 to 175,000 |

The second build also had other changes in it, none aimed at the audit. Both runs stayed under 600 MB.
On a million transfers among 50,000 accounts, with nothing left out, one core did 137,000 to 167,000 a second, and four did 303,000 to 476,000 by the clock.
The audit of the live validator did 139,000 for each core. Certificates of 33 would add 0.23 ms to each commit. More than four cores were not tried.

The first chain's commits took 115 bytes a transfer in the archive. Its one snapshot took 97 MiB.

## What failed

`object_store` does not compile with its smallest S3 feature, `aws-core`, so it has `aws-base`. Its default features would bring a second TLS stack,
and `url` would bring the tables for international host names. Both are turned off.
