# A rejected key paid after a loss

## The problem

The manual had stated this limit, and a model that tested release 0.7.0 showed it on real processes. A payment was rejected, and was made under a new key. A loss undid both, both were sent again, and both paid.

Only the chain remembered the rejection.

## The fix

When the index goes back, it keeps the rejected payments and holds in a table of their own, in the same commit. They keep their keys until the pruning passes the loss. A rejection is now answered only once the index has it.

## The test

`after_a_loss_a_rejection_stands_and_the_line_of_an_undone_rival_does_not` in `crates/cli/tests/operating/adapter.rs`. It was run with the program of 0.7.0, and failed there.

## What it costs, and what is left

A rejection is answered one commit of the index later. Its `height` names an undone block after a loss. If the database is lost as well as the blocks, nothing holds the rejection, and the key is like a new one. If only a hold's end is undone, the ledger has it open again, and the adapter says so.
