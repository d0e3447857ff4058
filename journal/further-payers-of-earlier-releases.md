# Further payers of earlier releases

**Found by** the model that [revised the ledger's rules](one-list-by-a-program-and-as-a-file.md), as what that fix left.

**How it showed.** Under 0.5.0 a program paid two accounts' lines as one submission named `wages`. After the upgrade, a file with the second account's line paid it again under that name: 1,400 for 700.

**Cause.** The book has that name only for the first payer, and stored blocks must execute as they did.

**Fix.** Each validator copies the further payers' records from the blocks that it holds from before the revised rules. It uses the files and the look-up of [the names of version 1](old-names-from-peers.md), so its door
refuses such a name, and its verifiers [doubt](a-forgotten-name-through-a-liar.md) a batch that has one. A chain that this release began gets no file. Pruning is off by default, and then a new disk makes the copy again as it mends its history.

**Tests.** The replica's `further_payers.rs`. Its first test replaces an expected failure that asked the ledger alone. As processes, networks of 0.3.0, 0.5.0 and an earlier build of 0.6.0 each refused the line after the upgrade, also at a new disk.

**What is left, and why.** The name still pays again if the validator that is given it has no copy of that block, unless enough others have one to keep a quorum from it. Under `panel` with a lying leader that takes every honest one,
and under `raft` the others hold nothing back.

Where every validator pruned the block before the upgrade, no exact fix is possible. What remains of the submission is its first payer's record, with two hashes of 8 bytes and the outcomes, and the balances. None of it names a payer
or a label, and a validator cannot search for the lines that give those hashes. So it cannot tell the chain in which account B was a further payer of `wages` from the one in which C was, and it must refuse `wages` for both or neither.
That holds for every label and every account. `known_bug_a_further_payers_name_is_lost_with_a_block_that_was_pruned_before_the_upgrade` is expected to fail.

| Option for a validator without the block | Why not |
|---|---|
| Refuse every name, as for version 1 | Every network that ever pruned would stop all named payments for good. The state does not say whether a chain had an earlier release, so new networks would too. |
| Take a peer's copy on its word | No copy is whole there, so one liar could block any name that it expects to be used. |
| Take what f + 1 peers have | It is sound, and would help a new disk on a network that prunes. It needs a bound on a copy's size, which the state does not give. It has not been built. |

**Cost.** The first start after the upgrade reads every earlier commit that has a name: 75 ms for 2 million transfers in the page cache. A network that has such names pays a look-up for each name at every validator.
If only a few validators have a name, a payer of that time can have them withhold their votes from its batch. Beside enough silent liars that costs the leader its view, until those few set `accept_lost_names`.
