# What is left of recoveries

Each of these has an expected failure. A model looked for a fix for each, and this is why it found none. The other open bugs of recoveries have their reasons in their own files.

**An unused decision that undoes new keys.** We designed a decision that names the last epoch which it gives up, so that a checker who knows a later one would ignore it. But take two runs. In one, the members drop the decision, the chain goes on, and thieves of the old keys carry it out.
In the other, the members carry it out, and a quorum of cut-off machines goes on with the new keys. The checker sees the same certificates in both, and must go over to the recovery in the second. Only a later change of keys tells them apart, and that already ends the decision's power.

**A running client misses news for 5 s.** To close that, each answer would have to wait for every address that answers at all, so for the most distant validator, or for a second of any liar's choosing. Replies that are held open until there is news would only shorten it to a one-way delay.
We also weighed having `recover submit` wait 5 s. That moves its report, but undoes the same payments.

**More than 1,024 orders on accounts.** A decision is one proposal, so it holds at most about 4,600 freezes, and a member may order millions. Any bounded record can be outgrown, and the unbounded one is the chain, whose copy in an archive avoids the loss.
A file of 4,096 proofs would take 16 MB, which is written before each block with such an order. Freezing all accounts of a member whose orders were dropped would rest on one validator's word, and take an order for each account to undo.

**A `kept_height` that is too low.** A bookmark holds one hash. The blocks that only the recovery has made final may be those that the follower read, or their rivals, and the chain that could tell is lost. So the follower must go back below all of them.
The hundreds of blocks that were first seen came with oversized receipts, so we take their cause for [long commits after a catch-up](receipts-swelled-after-a-catch-up.md), which is fixed. That run was not repeated.

**A stored bookmark after a second loss.** It would need the base of its recovery. Three bytes of that fit the unused bits of a height, but release 0.7.0 then takes the recovery for a given-up one, and adapters of two releases share their cursors.
Going back by a whole window of blocks after every second loss would send most followers into history that they may no longer be able to read.

**Undone newcomers beside release 0.7.0.** That release neither dials a retired number nor answers its notice, so the newcomer gets no byte that tells it from one whose peers are down. `undone_newcomer_runs_on_beside_0_7.py` shows it.

**Mending below a loss that built on sealed blocks.** We looked at holding fetched commits back until a hash ties them to the recovery's block. But nothing records how far below a loss the sealed blocks begin, so it would have to cover a whole window of proposals below every loss.
Patches end at their size, at a peer's turn and at the edge of a hole, and honest peers may each hold only a part of that window. History that can be mended today would then stay lost.

**A loss that very few have sealed.** If no more validators than can lie show it, they may have made it up, and a draft that covered it would sign whatever they like. Its own drafter knows what the members approved.

**The later operator keys' approvals, and a drafter that knew nothing of them.** Without those approvals, a loss looks just like the work of thieves of the replaced keys. Whoever has seen the later keys must refuse it until an operator gives it the new checkpoint.

**An early activation.** No message proves which release a machine runs, or that it will still run a second later.

**The survivor of an unrelated recovery.** Of the peers that name the other chain, f may lie and the rest may themselves have been left behind. With fewer than a quorum, the same words could halt a validator of the chain that stands. So it stays stalled, and answers nothing.
