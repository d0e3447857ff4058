# Audits judged wrongly

**Found by** three models, testing reports, recoveries and storage.

**How it showed.** `audit` exited 0 on half a chain, and on no block at all. It called a sound chain not valid when it changed validators, and held blocks pruned.

**Causes.** It stopped at the height that its first source claimed, and counted validators as agreeing at their own heights. A second source's commit could begin among steps
that were already applied, which it took for a broken chain. It tried each source once. By reading, one liar's junk was enough for "not valid", and the checkpoint and recoveries were ignored.

**Fix.** It first gets the latest header from f + 1, and must reach that block. Only those that sign for it agree. Without a quorum, `valid` is null and the exit status is 3.
It goes round the validators for as long as any gives more, and skips steps that it has. A commit's certificate is now checked before it is executed, and a flaw leaves no trace, so
another source can go on. "Not valid" takes a certified block that executes differently, a second certified block, or f + 1 flaws. The handoffs that the client has proved, the checkpoint's among them, pin the chain.

**Tests.** Those in `audit/sources.rs` and `audit/auditor/tests.rs`, and `validators_that_hear_no_quorum_cannot_show_that_their_chain_is_whole`.

**Cost.** An audit of a network without a quorum no longer exits 0. A validator that lags adds 3 s.

**What my first fix missed.** A testing model found two things. A liar could serve a given-up commit without blocks, which no pin catches, and the true step then passed as applied. Steps after the newest
block are now held uncommitted, and can be replaced: `steps_without_blocks_give_way_to_those_of_the_chain_that_stands`. And a liar could draw out one commit, or its comparison, for minutes. It now has 30 s
for the first, until nobody else serves it, and 6 s for the second once enough agree. Only the testing model's script shows that. While mending the first, I saw that an honest second source could skip steps without blocks
at the end of its own commit, so pieces now begin right after the last block that the auditor has: `pieces_begin_right_after_the_step_of_the_block_before`.
