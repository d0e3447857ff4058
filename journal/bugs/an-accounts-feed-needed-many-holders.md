# An account's feed called a held block pruned

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** Three validators had pruned a block, and one held it. `credits --account` said `pruned`.

**Cause.** An account's feed needs the digests of more validators than can lie, and had no other way.

**Fix.** It then reads whole blocks, which prove themselves, until it has caught up.

**Test.** `an_accounts_feed_reads_a_block_that_only_one_validator_holds`. It was seen to fail without the fix.

**Cost.** For that stretch it costs as much as a member's feed.
