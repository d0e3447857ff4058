# A lone source did not carry the blocks that it had pruned

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** Through one pruning validator or observer, `block`, `statement` and `credits` failed, although three validators held everything.

**Cause.** Only signed questions were carried, and no stream can be.

**Fix.** A read of history asks a carrier if its validator is out of reach. A statement or a feed whose stream nobody serves reads whole blocks.

**Test.** `the_one_validator_within_reach_carries_a_block_that_it_has_pruned`. It was seen to fail without the fix.

**Cost.** Such a statement or feed fetches one block at a time.

**A later fix.** A block from before the client's checkpoint still failed, since its ancestry was no question that could be carried. Now it is one. If the source has pruned the headers, the client has it ask four validators at a time,
until one answer leads to the checkpoint. Both the carrier and the holder need this release. `a_block_from_before_the_checkpoint_is_carried` was an expected failure until then.
