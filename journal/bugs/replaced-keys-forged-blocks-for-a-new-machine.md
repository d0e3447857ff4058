# A liar with replaced keys had a new machine copy false blocks

**Found by** a model that read the code for [bugs of long service](four-bugs-of-long-service.md).

**How it showed.** A new machine knew the present keys, and linked only to those. But it took any certificate of the epoch that it was replaying. One lying member with a quorum of that epoch's keys led it onto false blocks, and it had to be wiped again.

**Cause.** Authority lapsed for links and clients, but not for a laggard's certificates. The download of a snapshot had the same fault, since it knows only the epochs of its own disk.

**Fix.** An epoch is *outlived* if a checkpoint has retired it, or if its replaced keys and the possible liars make a quorum. The laggard then asks its peers for a *landmark*: the proposal and the block that they have at the certificate's place.
It goes on once more members agree than can lie, or all who have come that far. Otherwise it treats the sender as pruned, and so takes a snapshot if too few hold those blocks. The offer of a snapshot of such an epoch needs the same agreement,
and the download sees no handoff that the proved chain rules out.

**A wrong guess.** The plan was a proof by ancestry. But a header does not name its proposal, so the thief could certify a false proposal for a true block, and the machine would halt all the same. Blocks before version 3 have no ancestry either.

**Tests.** `no_linked_liar_has_a_new_machine_copy_a_block_that_only_retired_keys_prove` was an expected failure. The simulator's `old_keys.rs` forges with a second run from the same genesis.

**Cost.** Each stretch of an outlived epoch takes two more round trips, and such a snapshot may take a second survey.

**Two exceptions** keep a liar from stopping a laggard. A peer of 0.7.0 cannot be asked, and counts as agreeing. A machine that an approved decision names goes on unless more members deny the certificate than can lie, since one survivor
may hold the last copy. A false copy cannot seal that decision, which names its base.

A liar gains nothing by posing as 0.7.0, since it could as well agree. The harm comes from honest peers of that release, so the first exception ends once the laggard knows that version 4 is active.

Both exceptions have expected failures in `standing_tests.rs`. A [gap in this fix](a-lone-liar-bore-out-its-own-forgery.md) was closed later.
