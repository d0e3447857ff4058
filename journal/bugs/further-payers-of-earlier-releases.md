# Further payers of earlier releases

> Superseded by [The upgrade to version 3, and the import of old names](../decisions/upgrade-to-version-3.md).

**Found by** the model that [revised the ledger's rules](one-list-by-a-program-and-as-a-file.md), as what that fix left.

**How it showed.** Under 0.5.0 a program paid two accounts' lines as one submission named `wages`. After the upgrade, a file with the second account's line paid it again under that name: 1,400 for 700.

**Cause.** The book has that name only for the first payer, and stored blocks must execute as they did.

**Fix.** Each validator copies the further payers' records from the blocks that it holds from before the revised rules. It uses the files and the look-up of [the names of version 1](../decisions/old-names-from-peers.md), so its door
refuses such a name, and its verifiers [doubt](a-forgotten-name-through-a-liar.md) a batch that has one. A chain that this release began gets no file. Pruning is off by default, and then a new disk makes the copy again as it mends its history.

**Tests.** The replica's `further_payers.rs`. Its first test replaces an expected failure that asked the ledger alone. Others have a validator learn from copies, from one block, and beside a liar. As processes, networks of 0.3.0, 0.5.0 and an earlier build of 0.6.0 each refused the line after the upgrade, also at a new disk.

**Without the block.** At first a validator took nothing from its peers. So the name paid again at one that had pruned the block, and a network that prunes forgot it with each new disk.
Such a validator now goes through its peers' copies. It keeps a record that more than f of them hold, or that one proves by the certified entry.

| Option | Verdict |
|---|---|
| Refuse every name, as for version 1 | Every network that ever pruned would stop all named payments for good. The state does not say whether a chain had an earlier release, so new networks would too. |
| Take a peer's copy on its word | No copy is whole there, so one liar could block any name that it expects to be used. |
| Store each peer's copy apart, as for version 1 | The state gives no bound on a copy's size, so a liar could fill the disk. |
| Check a peer's submission against the first payer's record | That hash has 8 bytes. A payer can find two lists with one hash in minutes, and a liar could then show the other. |
| **Store only what is shown true, page by page** | It needs no bound on a copy. A peer's visit ends at a page with nothing true, or at twice the validator's own pages. |

**Wrong guess.** An answer that came when it was no longer awaited fell through to the download of a snapshot, which took it for that peer's offer. An unchanged test of the download showed it.

**What is left, and why.** Where every validator pruned the block before the upgrade, no exact fix is possible. What remains of the submission is its first payer's record, with two hashes of 8 bytes and the outcomes, and the balances. None of it names a payer
or a label, and a validator cannot search for the lines that give those hashes. So it cannot tell the chain in which account B was a further payer of `wages` from the one in which C was, and it must refuse `wages` for both or neither.
That holds for every label and every account. `known_bug_a_further_payers_name_is_lost_with_a_block_that_was_pruned_before_the_upgrade` is expected to fail.

Where no disk holds the block and at most f hold the record, the others cannot tell those from f liars that have made it up. They keep refusing the name themselves. It takes a validator that prunes the block, or loses it, before its peers have asked.
The expected failure is `known_bug_a_name_with_no_block_left_is_not_learnt_from_as_few_copies_as_can_lie`.

A disk that is too full to start on is pruned first, since the copy needs room. Its peers make that good, unless they have all done the same. Keeping the records in memory until there is room would lose them in a crash.
No fix was tried, and `known_bug_a_disk_too_full_to_start_on_is_pruned_before_the_names_are_copied` is expected to fail.

A copy that is kept without its note keeps a name that a recovery has undone, if the validator lacks the block of that height too. Removing every record since the recovery would let true names pay again.
The expected failure is `known_bug_a_kept_copy_keeps_an_undone_name_if_its_note_and_the_block_are_gone`.

A validator does not hold names back while it learns, since it would have to at every start of every network that prunes. With the few names of the tests that is a fraction of a second. Under `pbft` and `hotstuff`
f + 1 holders keep a rerun from a quorum meanwhile. Under `raft` and `panel` one that reaches the learner in that time can still pay, and the expected failure is
`known_bug_a_validator_without_the_block_takes_the_name_for_unused_until_it_has_asked`.

**Cost.** The first start after the upgrade reads every earlier commit that has a name: 75 ms for 2 million transfers in the page cache. A network that has such names pays a look-up for each name at every validator.
At each start, a validator that lacks block 1 and a whole copy asks each peer one question, and reads each page that it is offered once. That is a new request in wire version 6.
