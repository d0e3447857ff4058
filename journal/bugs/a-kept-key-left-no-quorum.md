# A loss that kept a validator key left no quorum

**Found by** a model that tested [what a loss keeps](a-loss-gave-authority-back.md) on real processes. No release had it.

**How it showed.** One of four validators ran with its replaced key, and another restarted after the draft. The loss was carried out, and the new epoch stalled with two voters.

**Cause.** One count left out the restarted validator, and another left out the one that would lose its key. Neither left out both.

**Fix.** The commands refuse a decision unless the validators that it readmits stay a quorum through its new keys and retirements.

**Test.** `a_restart_after_the_draft_stops_a_decision_whose_salvage_would_leave_no_quorum`.
