# `recover show` refused a sound decision without the drafter's checkpoint

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** Only the drafter's checkpoint showed a lost admission. The other members were told to propose another decision, which would have given the newcomer's number out again.

**Cause.** Each member worked out what the loss undoes from its own folder.

**Fix.** The decision's file carries the handoffs of lost chains that no validator remembers. `show` and `submit` check them from the genesis, and against their own checkpoint.

**Test.** `a_member_without_the_drafters_checkpoint_can_check_the_decision`. A run against release 0.7.0 failed.

**Cost.** Release 0.7.0 cannot read a file that carries them.
