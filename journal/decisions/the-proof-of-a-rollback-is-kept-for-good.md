# The proof of a rollback is kept for good

**Problem.** [Undone newcomers ran on](../bugs/undone-newcomers-ran-on-after-a-second-recovery.md) if they had missed two recoveries. Three earlier forms of the rule by which they believe a rollback [could be forged](../checks/a-reading-of-the-last-fixes.md), so the aim was to leave that rule alone.

**Options.** All were weighed by reading, and only the last was built.

| Option | Verdict |
|---|---|
| Stop at any recovery that cannot be ruled out | Old keys and a dropped decision would stop everybody. |
| Believe a quorum of the members at the rollback's base, without approvals | Any few founders who lie could halt a network that has grown. |
| Let the first decision vouch for a chain that supersedes it | It is a new rule, and fails if the second rollback goes back to other members. |
| Send every decision in a notice | It changes the wire, so newcomers of release 0.9.0 would not halt. It also lacks the handoff that a second rollback has dropped. |
| Keep each such decision with a chain that holds it, and show the one that convinces | Chosen. The dialler proves its chain first, so the answerer can try its proofs on that. A client asks for them by number. |

Whoever is shown a superseded chain goes over to it, and a client goes on from there by the usual rule. Anybody who had kept that proof could always show it, so nobody can do anything new.

A validator keeps the proofs in a file of their own, since release 0.9.0 would drop all the decisions of a longer file `epochs`. A second recovery is often on new machines, so `recover submit` also puts the proof into the checkpoint, and later checkpoints of that folder keep it.
That alone left the proof in the descendants of one file, and a tester forked a network whose members had run `checkpoint` instead. Both commands now fetch the validators' proofs, and check their approvals.
Only a rollback that undoes or gives back a seat needs one, or one from before version 5.

**A base that changes the members.** The approvals sign the base's hash, so its header names the sealers beyond a thief's reach. The key of a member that it admits counts too, unless the checker has listed it.
Other keys that the base gives do not count, since nobody need have guarded keys that never came into force. The checker must still have reached the decision's epoch by the same recoveries.

**Cost.** A checkpoint grows by a copy of its handoffs and one decision for each such rollback. A client that believes no recovery of a source asks it once more for each proof.

**What is left.**

- If every validator's file and every checkpoint that carries the proof are lost, no proof is left. The newcomers then hear exactly what founders who lie could show them, and need the new checkpoint.
- A validator of release 0.9.0 takes a notice only from a peer whose present key the shown chain lists. So a superseded chain does not halt it once all the members that it dials have replaced their keys. This release takes a convincing proof from any peer that it has dialled.
- A client of release 0.9.0 does not ask for earlier proofs. It is safe once the newcomers have halted.
