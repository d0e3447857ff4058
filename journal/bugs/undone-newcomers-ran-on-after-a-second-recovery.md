# Undone newcomers ran on after a second recovery

**Found by** a model's reading, and reproduced on real processes of release 0.9.0 by a tester, a model.

**How it showed.** A rollback undid five admissions, and the founders later recovered once more. The newcomers' machines were then switched on. They did not halt, and certified their own chain. A client that reached both chains got a receipt from the undone one.

**Cause.** Only the approvals of the rollback that undid them convince such members, and peers showed only the decision of their newest recovery. A second rollback to the same backups even drops the first one's handoff.
Nor did a checker believe a rollback whose base had changed the members, unless it held that base.

**Fix.** Validators and checkpoints [keep the proof of such a rollback for good](../decisions/the-proof-of-a-rollback-is-kept-for-good.md), and show it to whoever the newest decision does not convince. A base's members are taken from its header.

**Tests.** `undone_newcomers_halt_although_they_have_missed_a_second_recovery` and `undone_newcomers_halt_although_the_rollback_that_undid_them_is_given_up` run on processes, and check a client before the newcomers start. Both fail without the validators' part of the fix, and both without the client's.
`undone_newcomers_believe_a_rollback_whose_base_has_changed_the_members` failed first, and `thieves_cannot_change_the_members_that_such_a_base_names` holds the other side. The tester's script passes.
