# A plot that honest validators escaped

**Found by** a model that began to run the slow simulator tests in CI.

**How it showed.** `empty_proposals_of_many_views_do_not_end_the_chain_under_pbft_at_49` failed with "not all have entered view 15". It had failed since a change of leader began to take a majority's complaints.

**Cause.** The test, not the system. That change added the assertion that the liars' summonses are obeyed, and the slow test was not run. At the third summons, the honest validators
agree on a view with an honest leader and go there, so the plot ends before it has littered anything to speak of.

**Fix.** The liars get more power: honest validators hear no notes from each other while the plot runs. All 48 summonses are obeyed again, and the test now also asserts that the litter grew to a third of its room.
Its seed, its views, its limits and the recovery that it demands are unchanged. It fails with the planted bug `forks-never-shed`.
