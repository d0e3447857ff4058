# Mending from a given-up chain

**Found by** a model that refereed the snapshots' code, with a patched peer against unchanged validators.

**How it showed.** After an accepted loss, a validator with a new disk filled its gap from a liar that still had the old chain. It then served the undone blocks, and the rest of its gap stayed empty.

**Cause.** Mending checked a certificate's signatures, and not where its epoch had ended.

**Fix.** Mending and a snapshot's offer both go through `EpochChain::check_commit`, which asks the one test of which chain stands.

**Wrong guess.** `check_header` alone looked enough. It passes given-up proposals that made no block, and refuses a true commit without blocks at the start of an epoch.

**What remains, by reading.** A decision that accepts loss may build on a sealed fork that had lost to a certified rival. The rival's blocks below the decision's height pass this check, since only later hashes rule them out.

**Test.** `a_gap_is_filled_with_no_block_from_beyond_the_end_of_its_era`.

**Cost.** None.
