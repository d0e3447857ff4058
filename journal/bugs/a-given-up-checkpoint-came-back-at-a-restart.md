# A given-up checkpoint came back at a restart

**Found by** a model that tested [the fix for newer checkpoints](a-checkpoint-newer-than-the-backups.md) on real processes.

**How it showed.** A validator that was off during a loss caught up and voted. At its next start it went by the undone keys of its checkpoint, and refused every peer.

**Cause.** Only the members' decision proves that such a checkpoint was given up. A validator did not keep one that came from a peer, or that came before it had reached the decision's epoch.

**Fix.** It keeps those too, once their approvals are checked. The runbook also gives validators the new checkpoint.

**Test.** `a_late_validator_remembers_that_its_checkpoint_was_given_up`, for the peer's notice. It failed with the fix taken out. No test covers the early decision.

**Both kinds of keys.** Validators now [store the later keys' approvals](a-running-client-after-undone-keys.md), which covers a loss that undoes most operator keys too. `a_late_validator_remembers_that_keys_of_both_kinds_were_given_up` was written afterwards, and passed at once.

**What is left.** Each validator needs the new checkpoint if the drafter knew nothing of the later keys.
