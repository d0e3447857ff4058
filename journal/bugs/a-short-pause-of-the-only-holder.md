# A short pause of the only holder fails a read

**Found by** a model that tried to break an earlier fix on real processes.

**How it showed.** The only observer with some old blocks paused for 5 s. `block --timeout 60` gave `unavailable`, which 0.7.0 did not. `hold accept` settled without the hold's reference, as under 0.7.0.

**Cause.** Once validators have said `pruned`, a read waits only about 3 s for a silent observer. That limit mended [a worse wait](a-silent-observer-held-up-reads-of-pruned-blocks.md).

The adapter also took the read's lack of a verdict for the end of history. So it could give up old keys that a silent source held, and pay them again.

**Fix.** A read waits for a silent observer until its timeout. Only the adapter's check of a feed's cursor, which can do without the block, keeps the short wait.
`hold accept` and the adapter's reading of old keys need a verdict, and get it from `Client::unless_pruned`. That never gives one without every listed observer.
It does without as many validators as may be faulty, but only after a grace, which is half the timeout for a hold and a minute for the adapter.

**Rejected.** If the verdict took every validator's word, one dead or lying validator would stop every new index and every old hold on a network that prunes.

**Tests.** `a_read_outlasts_a_pause_of_the_only_holder` was seen to fail without the fix. `a_block_is_given_up_only_without_validators_that_stay_away_and_may_all_be_faulty` tests the new call.
`a_new_index_pays_no_old_key_again_while_an_observer_that_may_have_it_is_away` was seen to pay twice without the fix.
The script is `scripts/known-issues/mended/short_pause_of_an_observer_fails_reads_of_old_blocks.py`.

**Cost.** While a listed observer is away, a new index that lacks pruned blocks pays nothing, and a hold whose block is pruned cannot be answered. Shortly before its deadline it is answered without its reference, since an expiry would be worse.

**Why that stays.** The ledger keeps only a short mark of the reference, so the block is its only source. The client cannot know whether an absent observer returns before the deadline, so it must choose between the reference and the payment.
A longer wait would only move that moment, and use up the minute that is left for a slow clock. A payee that gives the placing line needs no block.
`a_late_accept_has_its_reference_although_its_only_holder_pauses` is the expected failure, and `an_accept_waits_for_the_only_holder_of_its_reference` is the same case with time to spare.

**A suspicion that did not hold.** A model that compared the replaced tests saw `receipt --name` take its whole timeout beside a frozen observer. We ran blocks, receipts, old balances, statements, both feeds and a repeated payment on real processes, with one listed observer frozen.
Each took under 2 s if one validator or a second observer held the block. A read waits out its timeout only if every other source has pruned the block, so that the frozen one is the only possible holder.
`one_validator_that_holds_a_block_is_enough_beside_a_frozen_observer` and `one_sound_source_is_enough_whatever_an_observer_does` keep that so.

**The wait stays.** Until the observer answers, a pause looks just like an absence. Any limit below the caller's timeout brings this bug back for a longer pause.
`known_bug_an_absent_observer_holds_up_a_read_of_a_block_that_it_alone_may_have` and `known_bug_an_absent_observer_holds_up_the_answer_to_a_hold_whose_block_it_alone_may_have` show the wait.
