# An undone newcomer counted as a surviving disk

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** Three of four founders undid an admission, and were later lost whole. The fourth and the newcomer had been off. Their two disks passed for proof that no recovery had happened, so a decision without loss undid the recovered chain.

**Cause.** The count assumed that a quorum of the present members seals any recovery. It is sealed by the members of the epoch that it goes back into.

**Fix.** `EpochChain::has_every_recovery_met` counts in each set of members that the chain has had. The risk of a decision and the doubt about account numbers both use it. Lowering `least_quorum` would have let losses do with fewer sealers.

**Test.** `a_newcomer_cannot_tell_that_the_founders_have_not_recovered`. A run without the fix failed.

**Cost.** A network that has replaced many members needs `--accept-loss` and `--next-account` more often, and always once a quorum of some earlier set has retired.

**What is left.** The absent founder, the newcomer and one liar are three attesters of five, so they can prove the given-up chain fresh to a client that hears nobody else. Ruling that out takes the seals of all four founders, so one dead member would
block the recovery. The newcomer must therefore stop its validator before it approves, as the approval says.
