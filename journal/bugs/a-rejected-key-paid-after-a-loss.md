# A rejected key paid after a loss

## The problem

The manual had stated this limit, and a model that tested release 0.7.0 showed it on real processes. A payment was rejected, and was made under a new key. A loss undid both, both were sent again, and both paid.

Only the chain remembered the rejection.

## The fix

When the index goes back, it keeps the rejected payments and holds in a table of their own, in the same commit. They keep their keys for good, or a `TxId` until the pruning passes the loss. A rejection is now answered only once the index has it.

## The test

`after_a_loss_a_rejection_stands_and_the_line_of_an_undone_rival_does_not` in `crates/cli/tests/operating/adapter.rs`. It was run with the program of 0.7.0, and failed there.

## What it costs, and what is left

A rejection is answered one commit of the index later. Its `height` names an undone block after a loss. If the database is lost as well as the blocks, nothing holds the rejection, and the key is like a new one. If only a hold's end is undone, the ledger has it open again, and the adapter says so.

## Why the rest cannot be fixed

Take two histories. In one, the undone blocks rejected a key. In the other, they settled it. After the loss, an adapter that never read those blocks has the same disk, the same chain and the same request in both.
The manual tells the caller of the second to send the payment again, and promises that it is paid. So the adapter pays in the first too.

Only something that outlasts both the blocks and the index could tell them apart. A rule of the ledger cannot, since the loss undoes its state. A second file at the adapter goes with the same disk.
Refusing each key that is not known to be from after the loss would refuse all keys, since a key has no date. `a_rejection_stands_if_the_database_is_lost_with_the_blocks` is expected to fail.
