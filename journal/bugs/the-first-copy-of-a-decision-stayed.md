# The first copy of a decision stayed, whatever it lacked

**Found by** a model that read the code. Release 0.7.0 keeps no approvals by later keys at all.

**How it showed.** After a loss that undid most keys of both kinds, an observer's first source gave it the decision with a false approval in place of the one by a later key. The observer never halted, although its second source had a good copy.

**Cause.** Any copy with a quorum of the old keys' approvals was stored, and no later copy was asked for or taken.

**Fix.** A further copy adds its approvals to the stored ones. If false ones fill a member's four places, a copy that convinces the validator's own memory or checkpoint replaces the stored one.
An observer asks each of its sources, and passes over a copy that does not prove a recovery which it lacks.

**Tests.** `one_sources_poor_copy_of_a_decision_does_not_keep_an_observer_from_halting` and `a_second_copy_of_a_decision_brings_the_approvals_that_the_first_lacked` failed without the fix.

**Cost.** On a network that has recovered, an observer asks each source once more after each start.
