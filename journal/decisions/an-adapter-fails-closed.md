# An adapter fails closed

## The problem

An adapter paid a key whenever it could not find it. Expected failures showed three ways in which that paid twice, or paid what had been called rejected.

- A new index gave up blocks that every source had pruned, or that only absent validators had.
- An index of 0.7.0 lacked old keys, and the upgrade waited at most five seconds for them.
- After a loss, an index that had not read an undone rejection paid its key.

Each earlier fix had tuned how long to wait before guessing. An adapter also never started on a network that keeps less than five days, and could not use the archive that such a network is told to keep.

## The rule

A *gap* is a range of blocks that the index has never read. The adapter pays only while every gap is accepted. `books/gaps.rs` has that for all three kinds.
The grace for absent validators, the tables `given_up` and `asked`, and the estimate of the reading's pace are gone.

## The options

| Question | Option | Verdict |
|---|---|---|
| How to accept | A setting that allows gaps | It would stay on, and accept the next one. |
| | An option at the start | It takes a restart, which reads the whole database. |
| | An HTTP route | Callers have tokens, and the operator has none. |
| | A command that appends to a file | Chosen. It takes only a name that this adapter has given. |
| What a name covers | Exactly its range | A source that supplied a part would stop payments again. |
| | Any range within it, on the same chain | Chosen. Its hash covers the range, the network, the member and the last recovery before the range's end, since a loss gives heights out again. |
| Who has a gap after a loss | Only a new index | A stopped adapter has not seen what its standby rejected. |
| | All but the one that was paying | It may have been cut off while a standby took over, and the loss has undone that one's fence. The test has this history. |
| | Every adapter | Chosen. The name begins after the last undone block that the index has read, so it does not cover an index that has read less. Its hash covers that block, since [one loss can give up several chains](../checks/the-adapter-s-new-rules.md). |
| An old index whose next block is pruned | Go on at once, as a new index does | That retires lines which callers may not have read. So it waits for the archive or the acceptance. |

At first an accepted gap could lie in the last five days, which [was taken back](checking-every-page.md#promise-s11). Those days' lines could then be retired. A `TxId` is then looked for among the retired keys too, and messages of those days are no longer refused for their date.

## Indexes that have been through a loss

Release 0.7.0 kept the lines of undone rival blocks, and 0.8.0 could find only some of them. Nothing in an index shows which release took it through a loss.
So an index without the row `sound` retires all blocks before the newest loss, and reads them again, once. Retiring is safe, since a retired key only says where to look. That replaces the reading of sealed blocks at every start.
The row is also removed if the index crosses a loss from before version 5 whose blocks are pruned, since the client cannot then say how far back the rivals go. For the same reason a feed's cursor then gets `too_old`, unless this index has seen its block kept, or the cursor names the present generation.

We weighed rebuilding only for losses of version 3. But a later loss can give such a one up and keep its base, and then nothing marks it.

## A rejection of which no copy survives

Take two histories. In the first, the key `k` is rejected in a block after the validators' backups, and its caller pays under another key. In the second, `k` settles in that block.
In both, the validators then lose that block, and the adapter loses its database. The chain, the adapter and the repeated request are now the same byte for byte.
The first history needs a refusal. The second needs a payment, since the guide has callers repeat undone payments under their keys. No program can give both.

The avoidable part was to pay without asking. The operator now decides, and can first restore any copy that survives.

A model that did not write this has checked it. The two histories are the same to every program, so the limit is real, and it needs every copy of the rejection to be lost.
Two cases still paid or could pay without the operator's word for them, and [were fixed](../checks/the-adapter-s-new-rules.md).

## What failed

With one validator stopped, a new index took its whole timeout to name its gap in two runs of five. A stretch that began at the genesis passed the look for its first header, and its feed then waited for the silent validator.
Such a stretch now asks for block 1 first.

## What it costs

Each adapter needs one command after each loss, and a first adapter needs one on a pruned network without an archive. An upgrade in place from 0.7.0 pays nothing until it has read the old keys, so the test that it paid meanwhile is gone. A standby avoids that break.

An accepted gap is the operator's word. A key from it pays again.

## The tests

`crates/cli/tests/paying/adapter/pruned.rs`, `history.rs` and `upgrade.rs` have the former expected failures, and `crates/cli/tests/operating/adapter.rs` has those with a loss.
