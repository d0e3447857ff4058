# A rollback in version 4 gave authority back

**Found by** models that tested release 0.8.0. Release 0.9.0 mended it only for networks that had activated version 5.

**How it showed.** A rollback brought back replaced keys, leavers and issuers, and suspended nobody. One that was approved and never used let thieves of replaced keys undo later payments.

**Cause.** A rollback stayed in the version of its chain. A checker of version 4 took approvals for proof, since such a rollback could go back to old keys for good.

**Fix.** Every rollback names version 5 at least, and `approve` signs no other. Release 0.9.0 executes that alike. It names no later version unless that was active, since validators of release 0.9.0 would stop just when a quorum is scarce.
A checker of version 4 takes consent to such a rollback for no proof. It goes by the version in what was signed: the decision for approvals, and the header for seals. Thieves choose the header that they show, and may show no decision.
The drafter's code that spared old keys and leavers for the quorum is gone.

**Tests.** `every_rollback_names_version_5_and_no_later_one` and `an_unused_rollback_that_names_version_5_moves_no_checker_of_version_4` failed first.

**Cost.** A rollback activates version 5 without a motion of its own, so no program of release 0.8.0 may be left. The commands of release 0.9.0 refuse such a draft on a chain of version 4.

**What is left.** A rollback that an earlier release drafted in version 4, and that was approved and dropped, still serves thieves against a checker that has not seen version 5. Nothing tells it from one that was carried out.
