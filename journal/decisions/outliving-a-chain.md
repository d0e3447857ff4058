# Nothing outlives the chain that it came from

> Superseded in part by [Recoveries without dates](recoveries-without-dates.md).

**Problem.** A recovery can give blocks up, and their heights and epoch numbers are then used again. Release 0.4.0 named places
by those numbers alone. Scripts on four real validators showed the harm. A validator that returned with a given-up "epoch 2" voted,
and called an undone payment settled. A wiped peer took its chain. `credits` skipped real credits and gave no error. Two sound
disks refused to vote, because their marks named an epoch that no longer existed.

**Rule.** A recovery begins an era, so an era and a height name one block. Whatever is stored or remembered carries its era or a
block's hash, and is checked when it is opened, heard or resumed.

## What is stored or remembered

| Thing | Rests on | Checked |
|---|---|---|
| The log and its snapshots | Headers and certificates, linked by hash | Against peers' eras at every heartbeat. A validator that is ruled out halts, and leaves `data/given-up`. |
| The archive of names, and the index of accounts' activity | The log | When they are opened. They have an entry of their own. |
| The mark, in its file and in peers' memory | A serial that never goes back | At each start |
| Saved votes and the module's state | The log that holds them | A restored log has amnesia, so they are never used. |
| Peers' positions, reports and answers to probes | Their era | On arrival. One from another chain counts for nothing. |
| Votes, seals and evidence | The era, which is in their signed scope | By the signature |
| Decisions | A block's hash and the running processes | On arrival |
| The gateway's view and caches | One process, whose chain never goes back | Reads wait unless peers confirm the chain. |
| A stream's height | `last_block` | When the stream starts |
| A follower's height | The last block's hash, and the recoveries before it | At each block, and while the stream is quiet |
| A client's epochs, recent headers and highest height | The newest recovery that it knows | When a proof fails, or a validator seems to be behind |
| Receipts | Their certificate | Online, by f + 1 witnesses. Offline, only under a checkpoint from after the recovery, which `recover submit` writes. |
| Checkpoints | The headers that they pin | By the fingerprint |
| Batches, and signed orders and motions | Nothing: they are requests, and may settle on either chain | |
| Statements, results files and reports | Nothing checks them | Whoever accepts a loss must make them again. |

## Choices

**Who halts.** Both chains have true certificates, so signatures cannot say which stands. The later decision does. A proof from one
peer would be quickest, but retired keys could forge one and halt every validator. So it takes the word of f + 1 peers. Only the
validator in the later epoch can always tell that two chains differ, so a heartbeat also says which position of the receiver's it
rules out. We did not let a stranded validator wipe itself: its disk is the only record of what was undone. The cost is one
validator down until its operator acts.

**Reads after a start.** A lone validator cannot know what happened while it was down. It now serves no block or receipt until
it has heard n - q peers on its chain, where q is the quorum. `FollowCommits` stays open, so a disk can be audited alone. A
validator that was cut off, and never restarted, was [mended later](../checks/a-second-reading.md).

**Marks.** They were ordered by epoch. Lowering the mark file after a lapse mends the file, but a liar could still show a
given-up mark at every restart. Ordering by the decision's round fails, since two decisions may certify one block. Marks are now
ordered by their serial, which jumps to the network's time in microseconds at each readmission. The stored bytes are unchanged,
and a wrong clock can only cost a rejoin.

**A bare height.** `credits --from-height H` cannot say which chain H came from. From a recovery's height on it is refused
without the last block's hash. That breaks old scripts once, after a recovery, where they would otherwise be silently wrong.

**How far to go back.** A hash shows that a block was given up, but not by which recovery, so followers were sent back to the first that the chain
has. That was too far if a second recovery had kept the first. It was not far enough if the second came from newer backups: the follower
kept undone credits, with no error. A follower's place now lists the recoveries before it, and the chains part where the lists do.

**A liar with the old chain** could show a new client an undone receipt, since honest validators were never asked. Now f + 1 sign which recovery is
their newest and how high they are. Asking them for the receipt itself would have lost those that only one validator holds. A block from the last
second needs no witnesses, so a fresh payment costs nothing more.

**A client's epochs** are replaced by a chain with a later recovery only if more than f of its sealers still have their keys.
Otherwise retired keys could take a running client back. After a recovery that undid more keys than that, the client must be restarted.

**The fingerprint** was the era's id, which nobody worked out again. Doing so is not enough: a checker believes the headers that a
checkpoint pins, and a pilot could sign a handoff with the true keys and a false payment. The fingerprint now hashes every pinned header.

**Raft waits again.** Release 0.4.0 let a restarted validator vote once every peer had answered. With its only witness wiped, a
rolled-back validator then forked the chain. The rule is gone, and the test of release 0.3.0 is back. A plain restart beside a
wiped disk looks the same, so among an odd number of validators it may need `--vouch`. For the same reason `recover` does not count
such a disk as sound under `raft`.

## A wrong guess

We took it that every recovery begins an era of its own. A test that recovered twice from the same backups showed otherwise. The
closing block had its parent's time and no entries, so both recoveries made the same block and the same era. Nothing could tell
their chains apart, and validators signed the same slots twice.

| Option | Verdict |
|---|---|
| Every decision makes its own block | Validators that two decisions have split could no longer agree on a third. |
| An extra block before the closing one | The first given-up height would lie below the handoff, where receipts still verify. |
| Date the closing block by the decision | One wrong clock would move the chain's time for good. |
| **A decision that accepts loss seeds the era's id** | Chosen. Only such a decision can give up an earlier one. Checkers cannot work that id out, and rely on the fingerprint. |

## Checks that stay weaker than in release 0.3.0

Three simulated recoveries presume no liars, since their lost disks already exceed the faults allowed. The drill lets a wiped
validator seal the block that leaves a crash epoch, which the protocol needs. The drill's "nobody sent" exempts
only the one transfer of zero that its liars do send. Three others are strict again: the rolled-back validator's wait, that a start finds a proposal
which was abandoned and then logged again, and that a new leader which sent no complaint is not waited for. That roll call now starts with a
quorum's complaints, so that slow disks do not set it off.
