# Limits of recovery that were weighed again

A model read the code behind each of these, and built no fix for them.

| Limit | Why it stays |
|---|---|
| A new machine without a checkpoint can be led onto a given-up chain, or one that replaced keys have forged. | From the genesis alone, it hears exactly what it would on a network where that chain is true. `init --replace` could insist on a checkpoint, but none can be made in a stall, which is when most machines are replaced. |
| A network that went back an epoch under release 0.4.0 stalls at its next restart. | [The earlier argument](../bugs/a-stall-after-a-recovery-of-0-4.md) holds: its files equal those of a restored network. |
| Under `raft` among three, one wiped disk and one restart need an operator's word. | The restarted disk may be an image, and the only witness of its later vote the wiped one. Going on would then undo a receipt. |
| A decision that too few have sealed stops reads, and its sealers refuse a rival. | Liars may hold the missing seals, so its sealers cannot know that it has no certificate. A further decision on top of it still ends the stall. |
| After a loss that undoes most validator and operator keys, a running client needs the checkpoint. | No key that it knows vouches for the loss. The later keys' approvals now exist, so this could be fixed by storing and serving them. |
| A validator that lies, or stops just after its announcement, counts towards an activation. | A validator that stops right after the activation has sent the same messages as one that goes on, so no rule that reads them can tell the two apart. A second roll call only moves the moment. To be safe against f such validators, an activation would need a quorum and f more, which is everybody among 3f + 1, so one liar could block it for good. The default of 41 of 49 lies between the two. |
| A short forgery by replaced keys passes for a newer backup. | The checkpoint's handoff commits to its ancestors, but the path to an earlier block needs the lost headers in between. Without those, a true backup and a forgery have the same evidence. |
