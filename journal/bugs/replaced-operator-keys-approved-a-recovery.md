# Replaced operator keys approved a recovery

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** A liar approved a decision with its own key and two replaced ones. Validators on new disks sealed it, although each had a checkpoint and its file `epochs`.

**Cause.** Approvals were checked against the keys in the data folder alone, which on a new disk are the founders'.

**Fix.** If the checkpoint or the file `epochs` knows a later era, more than f of its operator keys must approve too. That alone would block a true loss of many new keys for ever, since a decision holds one approval for each member.
So a member can also approve with its later key, and `RecoverRequest` carries those approvals in a new field.

**Test.** `replaced_operator_keys_approve_a_loss_only_beside_enough_later_ones`. A run against release 0.7.0 failed.

**Cost.** Such a loss needs this release's command. A machine with neither file still knows only the founders.
