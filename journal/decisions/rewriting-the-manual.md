# Rewriting the manual

## The problem

The manual had 78,000 words in one flat folder, and the changelog had 11,000. It recorded each exception as it was found, but nowhere taught the rules.
The rules for names lay on six pages. A payer met the client's failover timers and the names of release 0.3.0 before the second example. Only one page's commands were run by a test.

## What we chose

- Four concept pages teach the model, and the other pages link to them instead of explaining it again.
- Specifications and mechanisms became the READMEs of their crates. We moved them nearly unchanged, so that git follows the renames. They are still dense.
- All steps for old releases lie on the page about upgrading. The changelog keeps only what users gain and must do. Its lists of single fixes, and its steps that a later release replaced, are left to git's history.
- We kept the words *name*, *seal* and *liar*, and put *idempotency key*, *commit vote* and *Byzantine* beside them. The first three are in options, messages and types, so renaming them only in the manual would have made two words for each thing.

The checks are Python scripts, and not Rust tests. A change to a page then needs no build, and each page can run in its own network namespace with the very ports that it prints.
The cost is that `cargo test` does not notice a stale reference, and that the generator reads help texts and comments by their layout.

## What we missed

The aim was 30,000 words. The written pages have about 39,000 by `wc -w`, which also counts the bars of tables and the examples. Plain sentences are longer than the ones that they replaced,
and we did not drop a stated limit or a step of a runbook to reach the number.

## What we found

- A runbook still said that a validator serves old receipts while it hears 16 peers. Since proofs of freshness, that takes a quorum.
- Each page passed on a network of its own, but a reader keeps one network for all of them. Run in that way, the archive's example waited for ever, because the observer of the page before it had its ports.
