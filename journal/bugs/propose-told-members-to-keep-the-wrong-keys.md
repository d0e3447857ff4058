# `recover propose` told members to keep the keys that stopped the copy

**Found by** a model that tested the fix which has new machines copy from a standstill.

**How it showed.** The only copy of the chain was a backup with a rotten block. The other members had replaced their validator keys since. Every `propose --accept-loss` told them to keep their newest keys, which the backup had never
heard of. Laggards that were merely cut off got the same advice.

**Cause.** The wait for the copy failed before the checks that name keys and links, and it took for granted that a standstill knows the newest keys.

**Fix.** If no laggard hears a source, `propose` compares each key with the last epoch in the source's log. It names those that differ, with that epoch, and tells the rest to mend their links.

**A wrong guess.** Going on to the usual checks looked enough. But those ask for the keys of the kept block, and a standstill whose log goes further refuses them.

**Test.** `propose_says_what_keeps_each_validator_from_copying_a_standstill`.

**Cost.** The members may have to change keys twice: once for the copy, and once for the decision.
