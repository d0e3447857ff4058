# The adapter's new rules

A model that wrote none of the adapter's gaps, watch or status read them, and tried them on real processes as a bank would.

## The watch that fired at a start

One test had failed once, because its adapter found at its start that another program had written `index.db`. The test had edited that file and closed it before the start.
But a child that another test is spawning inherits all open files until its `exec`, and the kernel reports the close only when the last holder lets go.

A small program showed this. It spawned children on 16 threads, and started an adapter 752 times. None of the 377 plain starts failed. One of the 375 that followed an open and a close without any write failed with the same message.
That is few, but 203 further starts right after a kill showed no other cause. The tests now move an edited database to new files, which no child can hold.
We did not make the adapter ignore such a close, since it cannot tell it from the end of a copy that began before its start.

`cp -a`, `cp -al`, `tar`, `rsync`, `sync`, `chmod` and `chown` did not stop a running adapter. `touch` did, since it opens a file for writing.

## What was wrong

| Find | Fix |
|---|---|
| After two losses, a rejected key paid without the operator's word. The second loss gave up two chains. The operator accepted "from block 13 on" for an index of the second, and then restored a backup that had read over 60 blocks of the first. Its gap counted as part of the accepted one. | The name's hash covers the last undone block that the index has read. Only the name of the whole loss covers other indexes. |
| An index counted undone blocks as read although it had retired them, and so had forgotten their rejections. This was found by reading. | Its gap then begins with the loss. |
| On a network that keeps few blocks, a gap was named one block at a time, and an adapter with an archive could trail the pruning for minutes. It looked for the oldest header, but validators prove up to 256 recent headers from memory, even of pruned blocks. The tests had restarted them. We first blamed the machine's load, and then the speed of pruning. | It looks for the oldest header whose next block can be read. |
| The status said 200 in a stall's first five seconds, and the promises called that a limit of every design. | [It waits for a new block](../decisions/an-adapter-s-status-asks-the-network.md). |
| Of 203 starts that followed `kill -9` without a `wait`, 119 failed because the folder was still locked. | A start waits up to three seconds for the lock. |
| The tests of a key that returns to an account had all moved to version 5, where it cannot return. So none tried the adapter's own defence. | They run in versions 4 and 5. In version 4 a standby still pays twice, and that has an expected failure again. |

## What held

- On validators of the real 0.8.0, one folder went back and forth between the releases, with kills, and every key paid once. After a loss under 0.8.0, a new standby named its gap while the old adapter paid on. It then kept the rejection, and its feed said `given_up`.
- Through two losses, a running adapter kept the rejections of both chains, and gave the right `kept_height` to cursors of each.
- An archive with undone blocks gave only those that stand. With an object missing, the adapter named a gap and paid nothing.

## The changed tests and the promise

The deleted tests went with the notes of custody and the estimate of the reading's pace. The other changes are as strict, with two exceptions. One is the returning key above.
The other is the cursor at an undone rival, whose test now expects `too_old` in version 4, and has no counterpart for `given_up` in version 5.

Promise S11 has two new assumptions. One is a gap that the operator has accepted by name. The other is that the directory has a bank's history, which [the adapter cannot check](../decisions/the-directory-states-each-banks-history.md#what-it-costs) on an empty folder.
Release 0.8.0 stated no such assumption, and listed the same cases as known issues.

## Not tried

We tried no network file system, no status under load, no `TxId` after an accepted gap on real processes, and no adapter with a real rival block of version 5.
