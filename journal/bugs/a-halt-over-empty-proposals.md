# A validator that held only kept blocks halted after a loss

**Found by** a model testing release 0.7.0 on real processes.

**How it shows.** An idle network changes its leader after the backups, and the members later go back to those. A validator that was off halts, and said that a block which stands was not on the chain.

**Cause.** A change of leader commits proposals that make no block. The decision gives those up, and a log cannot take a commit back.

**Fix.** If the recovery's block is above its own, the validator cuts its log after the commit of its newest block, and starts again. It removes its mark first, since votes are cut off too. What is left is like a backup, so no format changes.

**A wrong guess.** We thought that every index would have to learn that commits can fall. Cutting the closed files needs none of that.

**Tests.** `a_validator_whose_blocks_all_stand_goes_on_after_a_loss_that_it_missed` on real processes, and `a_rewind_keeps_every_block_and_owns_up_to_forgotten_votes`.

**Cost.** It must rejoin before it votes, and loses its uncertified proposals of the given-up chain.

**Two more cases** were fixed later. An observer now cuts its log in the same way. If the newest block shares its commit with the undone proposals, the machine takes that commit and its snapshot back too, and fetches the block again.
`it_goes_on_after_a_loss_that_has_given_up_only_empty_proposals` and `a_block_that_shares_its_commit_with_empty_proposals_is_taken_back_and_fetched_again` failed before that.
A validator sees only the recovery's height. So if that one commit holds a rival of the standing blocks, it is dropped, where it used to be kept for the record.

**A recovery on a sealed block.** A model found on real processes that a validator still halted if the recovery built on a sealed block in place of its empty proposal. The recovery then lies beyond its last commit, and the certificate looks the same as one that gives up its newest block.
It now takes the empty proposals back in that case too. If its newest block is given up as well, it finds that out after the restart, and halts then. The cost is that an undone block which shares its commit with those proposals is dropped, and not kept for the record.
`a_recovery_beyond_an_empty_proposal_has_that_taken_back` was an expected failure until then.
