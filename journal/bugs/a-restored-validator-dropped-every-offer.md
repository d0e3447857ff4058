# A restored validator dropped every offer of a snapshot

**Found by** a model that tested the runbooks on real processes. No release had it, since it came with [the check against replaced keys](replaced-keys-forged-blocks-for-a-new-machine.md).

**How it showed.** On a network that prunes, a validator with a dead disk or a restored backup stayed at its old height for good. Its disk's keys had been replaced, an operator key had changed since its checkpoint, and another epoch had followed.

**Cause.** Such a validator checks each offer against the furthest epochs that it knows. An offer holds only the handoff of its own epoch. The engine passed the handoffs in between on to the download, but did not keep them, and its links ask only about eras that change who may connect.

**Fix.** The engine gives the handoffs that it has checked to its links, as a new machine does with those that it asks for. That also works beside peers of release 0.7.0. Links that a decision has just taken back to older keys heed none of it, so no liar can use it against a recovery.

**Test.** `a_restored_machine_takes_a_snapshot_from_eras_beyond_its_checkpoint` failed without the fix.

**Cost.** Such a validator checks those handoffs once more, within each peer's ration of checks.
