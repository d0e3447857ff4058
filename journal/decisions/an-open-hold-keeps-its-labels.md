# An open hold keeps its labels

## The problem

Version 4 kept only two short hashes of a hold's labels. A payee that wanted to repeat them had to read the hold's block, which may be pruned, or held only by an observer that is away. The library
then chose between losing the reference and risking the deadline. A release had no labels at all, so an adapter without the first block could not find the end by its tag. Three expected failures showed this.

## Where the 85 bytes go

| Option | Why not |
|---|---|
| Wider cells, or a sixth table | Either changes every proof, and so stops every older client. |
| A second record with an id of its own | An id leaves 64 bytes, and it would need a place in the index. |
| The book of names | It is for good, and on disk. |

So the labels take a second cell of the same table, without an id, and the tail of the hold's cell points to it. Undos, snapshots and proofs needed no change, and nothing is allocated for a hold. The cell is freed when the hold ends.
A payer chooses these bytes, so two fixed ones keep them from passing for a record or a free cell, at older clients too.

A read asks for the labels under an id that follows from the hold's. A new field in the reply was the first plan, but replies are signed, and older programs would have dropped it.

## Must an answer repeat them?

The first plan let a payee leave them out, as before. But the ledger cannot add a tag to a signed line, so the payer's adapter would still miss such an end. An answer must now repeat the tag, the digest and the return mark.
It may leave out the reference, since most hand-written answers have none, and no look-up goes by it.

## What it costs

A hold with labels writes one more cell when it is placed and one when it ends, and saves four short hashes. That was not measured. A release with labels has 133 bytes in place of 48, and the longest
commit that a mender takes grows to match. A program that wrote answers without their hold's tag must change, and so must a library of 0.8.0 that cannot read a tagged hold's block.

The search for a hold's block stays for holds from before the activation, and the adapter's for the marks in a submission's id.
