# Why changes and recoveries are safe together

Within one epoch, any two quorums share an honest validator, and that validator seals only one block at each height. A change of members, an exit from `raft` and a [recovery](../../docs/concepts/recovery.md) each create
a second kind of quorum. This page says why those cannot certify rival chains unnoticed. Here n is the number of members, q their quorum, and f the most that may lie.

Two rules carry the argument:

1. **Authority lapses.** A decision binds only what its approvers saw. Old keys and old sets of members prove nothing against newer ones.
2. **Chains are compared by ancestry.** Two chains can have the same heights and epoch numbers, so only the headers of their handoffs show whether they have parted.

## A change of members

The old members seal the handoff that names the new ones. Those sealers sign nothing more in the old epoch, and the rest are too few to go on with it, even with the liars.
Old keys may leak later, so a checkpoint stops believing them. A validator that catches up takes their certificates only if more of the present members than can lie bear them out, or if an ancestry ties the block to a later handoff or to the base of an approved decision.

## An exit from `raft`

Under `raft` a majority can certify a block, and a member may begin to lie once the network has left it. So an exit needs so many validators that the honest ones who missed it are no majority together with the liars.
That must hold for every set of members that has run `raft`, since any of them could go on from its own last epoch. Validators therefore refuse the order to switch until enough members of each earlier set
have committed the change that ended it. They cannot tell a leaver that is cut off from one that has stopped, so its member must stop it.

## A recovery

A decision names a base, and the running processes that are to seal it. No other process seals it.

Suppose that the chain went on after the draft. The quorum that sealed the next block shares an honest validator with any quorum that seals the decision. If that validator sealed the decision first, it votes no more in that epoch.
If it sealed the block first, it is either the same process, which refuses, or a later one, which the decision does not name. So a decision that was never needed can never be carried out.

A rollback may [give up a seal by name](a-rollback-builds-only-on-final-blocks.md), which changes nothing here: a draft cannot name a seal that comes after it.

A seal also binds its process against rival decisions. If the epoch ends in another block, the process takes a new name, so no decision that was drafted before readmits it.

Members, the command `recover` and validators all judge a decision by [one function](../../crates/types/src/chain/judgement.rs), each with what it knows. It refuses a decision that leaves out a key, a change of members or a recovery of any chain that its caller remembers.

Blocks from before the draft are another matter, because their sealers may have lost their disks. The decision keeps them if more than n − q + f validators answer from their own disks.
An earlier recovery may also have gone back into any epoch, so the same count must hold in **each** set of members that the chain has had, among the validators that remember their chains.
With fewer, the decision states its risk, or accepts a loss.

A loss may undo a change of members or a switch to `raft`. A quorum of each undone set must then approve it, and going back from `raft` takes as many seals as an exit.
A validator counts those approvals by the newest operator keys that it knows, so thieves of the old keys cannot decide on a loss.

## What a loss keeps

The keys of the base's epoch seal the decision. Its block then [restores newer keys and standing orders](../../docs/operations/recovering.md#what-a-rollback-keeps), and that is an ordinary change of keys by a handoff.
Leavers retire again one in each of the following epochs, so every handoff still changes at most one seat, and the counts above hold as they are.
A validator whose key the block replaces is readmitted like any other, so it votes as soon as it is restarted on that disk with its new key.

Every approval signs all that is kept. A validator executes an uncertified loss under a decision's base only if it keeps nothing else, or if the approvers have seen more than f validators seal it.

## Who believes a recovery

A quorum that pays after a draft shares an honest member with any quorum of the same keys that carries the decision out. Thieves can escape that only with retired keys.
So a checker that has seen version 5 leaves its chain only for a handoff at or after the recovery, which must pass two counts:

- It has its quorum without any key that the checker has seen retired. A leaver counts again only if more than f present members have approved a decision that gives it its seat back.
- More than f of the checker's present keys have sealed it, so thieves cannot change to keys of their own first.

The second count cannot be met if the members that a loss has undone are a quorum, and those are just the ones that could fork. So with the approvals of more than f present members, a quorum of the members that the decision leaves is enough too.
Its seals must all be by keys that the checker knows and counts. No approval signs those members, so the recovery must be sealed by the members, and under the fault model, that the checker's own chain has had at the decision's base.
That chain must have reached the base's epoch by the same recoveries, since it cannot know those members otherwise.
If the base has ended its epoch, its header names them, and the approvals sign its hash. Validators [keep that decision for good](the-proof-of-a-rollback-is-kept-for-good.md).

After a loss that keeps validator keys or retirements, one more epoch ends by itself to make such a handoff. It begins an era, so that every checkpoint keeps it.

Before version 5 a loss could go back to replaced keys for good. A checker of those versions therefore also goes over if more than f of its present keys have sealed the recovery, or approved a decision that names what it undoes.
From version 5 on, and for any rollback that names that version, that convinces only a validator whose own disk holds the recovery, and the members' commands, which must act before the handoff exists.

## What this does not cover

- A machine with neither a checkpoint nor its file `epochs` knows only the founders' keys, until it hears an honest validator.
- Undone newcomers have no seat, so their approvals stand in for their seals. Each must stop its validator before it approves.
- A machine that is restored whole from an image counts as one of the f liars.

## Where it is checked

| What | Code | Test |
|---|---|---|
| Whether two chains have parted | [`standing.rs`](../../crates/types/src/chain/canonical.rs) | [Every pair of short chains](../../crates/types/tests/types/partings.rs) |
| Which block stands just below a loss | [`sealed.rs`](../../crates/types/src/chain/sealed.rs), [`parting.rs`](../../crates/client/src/parting.rs) | [Rivals](../../crates/types/tests/types/authority.rs) and [bookmarks](../../crates/client/tests/distrust/canonical.rs) |
| Whose word counts | [`authority.rs`](../../crates/types/src/chain/authority.rs) | [Old keys and old decisions](../../crates/types/tests/types/authority.rs) |
| Who seals a decision | [`readmission.rs`](../../crates/consensus/engine/src/flow/readmission.rs) | [The simulator](../../crates/testing/sim/tests/simulated/decisions.rs) |
| The thresholds | [`committee.rs`](../../crates/types/src/chain/committee.rs) | [Every set of sealers and witnesses](../../crates/types/tests/types/thresholds.rs), for up to five founders and three changes |
| What a new machine copies | [`newcomer.rs`](../../crates/consensus/engine/src/flow/newcomer.rs), [`old_keys.rs`](../../crates/consensus/engine/src/flow/old_keys.rs) | [Given-up and forged chains](../../crates/consensus/engine/src/flow/canonical_tests.rs) |
| Who halts | [`lineage.rs`](../../crates/consensus/engine/src/sync/lineage.rs) | [Two simulated runs from one genesis](../../crates/testing/sim/tests/simulated/rival_chains.rs) |
