# A loss keeps every new key, and retired keys prove no recovery

**Problem.** The keys of the backup must seal a loss, so authority went back with the data. Four expected failures and a model of the rules showed what followed:

- A loss brought back a replaced validator key or a leaver if its quorum needed them.
- Checkers therefore had to believe approvals for going back to old keys. A decision that was approved and dropped then let thieves of those keys undo later payments.
- A quorum of old operator keys with f + 1 new ones approved a loss. Among four members, that is two stolen keys, one liar and one honest member. A test against the real release 0.8.0 reproduced it.
- A new key whose epoch had not ended was undone without a word, although its command had reported success.

**Options.**

| Option | Verdict |
|---|---|
| A charter, by which the present operator keys name new validators | It needs a new kind of handoff in every checker and a second round of signatures, and its draft forked in the model. |
| A validator that holds both keys and changes over by itself | It saves one restart, but needs two identities on its links and a replaced key on a running machine. |
| Seal with the old keys, restart with the new, and have the new keys confirm | Chosen. It adds one empty extension and no kind of proof. |

**What was built.** From version 5 on, the loss keeps all keys and retirements. The decision readmits a process whose key it replaces, and that is saved, so the restart needs no rejoin.
One more epoch then ends by itself, and a checker goes over only on a handoff with a quorum of unretired keys and more than f of its own present keys.
Validators count approvals by the newest operator keys that they know, and `submit` proves those keys to any that has forgotten them. That rule only refuses more, so it applies in every version.
The file `orders` proves keys that wait for their epoch, and the commands that change a key or a seat succeed only once they have stored the checkpoint.

**What the design on paper had missed.**

- Checkpoints and receipts keep only handoffs that begin an era. The confirming handoff changes no key, so it would have been dropped. It now begins an era.
- Peers drop the link of a replaced key as soon as they commit the loss, so a validator could miss the certificate, restart, and need a rejoin that no quorum was left to give. `submit` now hands it the certificate, and names it only once it has saved its readmission.
- The model counts seats where the rule must count keys. With seats, thieves of a quorum of old keys change to keys of their own, and pass.
- "At or after the newest recovery" would strand a checker that could follow the chain step by step. The count starts at the first recovery that supersedes the checker's own.
- The members' commands and a restarting validator must act before the handoff exists, so approvals still convince those.
- A seat that `--keep-seat` gives back may be in every quorum, so no handoff would ever be free of retired keys. An old script showed the result: two undone newcomers never halted. That leaver's key now counts for a checker that is shown the approved decision.
- Leavers that are down must retire first, since the quorums in between may need those that run.

**Cost.** A loss that keeps keys takes a restart of those validators, up to 3 s more, and one more handoff in every later receipt.
A checker that knows too few of the keys that are left needs the new checkpoint, where approvals used to move it. It gives no fresh answer until then, and an archiver in that state does not warn its readers.

**Why the assumptions remain.** In each case two runs leave the same survivors, and one of them must be allowed to recover.

| Assumption | The two runs |
|---|---|
| Somebody remembers each change | A key was replaced and every trace was lost, or it was never replaced. |
| A replaced machine stays off | A quorum that is cut off hears what it would with the others down, when it must commit. |
| A quorum of the backup's keys survives, and few lie | Without them a checker that knows only those keys cannot tell the members from strangers. |
| A member knows its orders | A freeze was given and all its proofs were lost, or it was never given. |
| Nobody holds a quorum of a checker's keys | Thieves can send exactly what a network that never replaced those keys would. |

## A check by a model that did not write this

**The rule as first built forked.** It demanded more than f seals by the checker's present keys. But whenever a certificate has no more than f of those, the other present members are a quorum.
So the checkers that it left "stuck" were just those that could go on. Three undone newcomers among four gave receipts at height 247 while the chain that stood was at 12, and nobody lied. Release 0.8.0 halted them.

| Option | Verdict |
|---|---|
| Rely on newcomers to stay off | It is weaker than 0.8.0, and one reboot breaks it. |
| Believe approvals again | A dropped decision would again serve thieves of replaced keys. |
| Halt on approvals, without going over | Those thieves could halt the whole network. |
| Believe approvals together with a quorum of the members that the decision leaves, by keys that the checker knows and counts | Chosen. Thieves can neither change keys nor shrink the set first. |

That choice has a price which no rule avoids. Either the founders have carried the loss out, or it was dropped and they all lie. The newcomers hear the same in both runs, and must halt in the first.
So the assumption that few of the members whom a loss leaves lie covers every loss that was approved.

**The five proofs hold,** and each assumption is one that the design set out with. The last proves less than the manual claimed, since it needs the honest validators to be silent. See [the other check](what-a-quorum-of-old-keys-can-do.md#a-check-by-a-model-that-did-not-write-this).
