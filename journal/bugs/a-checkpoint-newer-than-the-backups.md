# A checkpoint that was newer than the backups stalled a recovery

**Found by** a model, in [an earlier check](../checks/the-seventeenth-check.md).

**How it showed.** Validators on old backups went by the keys of their checkpoint, and no command named that file.

**Cause.** The drafter knew nothing of the validators' checkpoints, so it could neither explain their missing links nor say what the loss undoes.

**Fix.** The drafter asks each validator for its checkpoint, and treats that as a chain which the validator remembers. The approved decision then takes the links back, and nobody has to move the file.

**Test.** `the_validators_checkpoints_tell_the_drafter_what_a_loss_undoes`. A run against release 0.7.0 failed.

**Cost.** Each look at a validator takes one more request.
