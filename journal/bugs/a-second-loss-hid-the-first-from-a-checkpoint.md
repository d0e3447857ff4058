# A second loss hid the first from an older checkpoint

**Found by** a model that tested the archive on real processes. It did not run release 0.7.0.

**How it showed.** Three of four validator keys were replaced, and two losses then went back to the same backups. An archiver that had been off did not halt, and a reader with the checkpoint from before both losses was told that an undone payment had settled.

**Cause.** A checker goes back to replaced keys only by a decision whose approvers knew that they were leaving its keys. The first decision listed them. Its recovery then took the place of the lost chain in every file `epochs`, so the second listed none, and only the newest decision is shown.

**Fix.** A decision that follows a recovery which the checker has missed already counted. Now one that supersedes such a recovery counts too. More members than can lie must still have approved it with the operator keys that the checker knows.

**Not chosen.** The drafter could copy the keys from the first decision, but that fails once no validator holds it.

**Test.** `a_later_decision_vouches_for_the_loss_that_it_supersedes_only_to_those_who_have_missed_that` failed without the fix.

**Cost.** If such a decision is never used, later changes of validator keys do not end its power over a chain that lacks the superseded recovery. Changes of operator keys do.
