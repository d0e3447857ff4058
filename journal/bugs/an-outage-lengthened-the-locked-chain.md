# An outage lengthened the locked chain

**Found by** a model that was reading [the backstop](../decisions/the-backstop.md).

**How it showed.** One of four validators is down, and a liar prepares every proposal but seals none. The locked chain grew by one proposal in each view. The core
keeps 4,096 beyond its anchor, so after some hours no leader could add one, and the network did not resume when the fourth validator came back.

**Cause.** Seals match only within one round, and a new round could get its quorum only by a new proposal. `hotstuff` had the same fault.

**Fix.** A round that starts from a proposal 64 or more beyond the anchor votes for that proposal again, and adds none until it is certified. Under `pbft` and `panel`
each validator prepares the view's first tip again, with no panel. Under `hotstuff` the leader sends a *repeat*. Voters take no proposal more than 128 beyond their
anchors, so lying leaders cannot lengthen the chain either. The safety arguments keep their form: a later quorum is now for a locked proposal or its descendant,
where it was for a descendant.

**What it took beside that.** A quorum's round no longer says when its proposal was made. So `panel` looks at the proposal's own view before it believes a memo, or a
child could have had a wide quorum and its rival a narrow one. The rota of `hotstuff` counts failed rounds from the quorum, or a holder would lose its turn after a repeat.

**Wrong guesses.** Sealing late, after leaving the view, is unsafe for a validator that has claimed a lower lock since. Slowing the growth would slow the resumption as much.

**Tests.** `an_outage_beside_a_liar_does_not_lengthen_the_locked_chain_without_bound`, on all three protocols, `a_full_pipeline_is_voted_for_again_and_grows_no_longer`,
`a_panel_does_not_outlive_its_view_by_being_prepared_again` and `a_repeat_gets_no_vote_while_the_pipeline_has_room`. Seeded runs seldom fill the pipeline, so they were also run
on a build that votes again from a depth of two.

**Cost.** A change of leader with a full pipeline takes two message delays and two syncs more. `hotstuff` has a new kind of note.
