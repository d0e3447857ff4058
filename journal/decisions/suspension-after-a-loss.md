# A loss suspends every member's accounts

## The problem

Version 4 keeps the freezes, account keys and records of lost blocks only if a validator's file `orders` proves them. Five expected failures showed
how that memory fails: the files are lost with the disks, hold only 1,024 orders, hold one proof for each subject, miss an earlier loss, or hold a proof that
only replaced keys have sealed. In each case a frozen account paid, or a replaced key came back, and mostly nothing was listed. Each earlier mend of that
memory had brought a further case.

## The options

| Option | Verdict |
|---|---|
| More memory: larger files, more proofs for each subject | The same disaster destroys it. No amount ends the kind. |
| Each member keeps a journal of its orders, which the decision must include | One absent member then blocks the recovery, and a decision holds 32 KiB. |
| Freeze every account at a loss | It writes up to 300 million cells, and hides which freezes were real. |
| Suspend by member, until that member says that it has repeated its orders | Chosen. It needs no memory of the lost blocks, and costs a payment one test of a bit. |

## The details

**A suspended account signs nothing but fences.** The first design treated it as in a paused currency, where rejects and cancellations pass. But the thief of a
replaced key could then reject a hold whose accept the loss had undone, and for which goods had left. Fences without a name pass, so that services can be fenced off before the member resumes.

Claims passed at first, so that one suspended payer would not stop a whole file. But a thief could then spoil a name at that account, and so could an order with a name. Voiding such claims at the next new key was no way out,
since a claim's record holds no key and every reader of claims relies on their never changing. The thief and the owner have the same key, so both wait. A new file with a suspended payer now waits as a whole, and keeps its name.

**The set is by the member that opened the account,** and an order to resume clears those numbers that are in the member's care at that moment. With a set of keepers, a
suspended member that retired would have had its accounts freed by a successor that had resumed long before, and had never looked at them.

**The order has the bytes of thawing account 2³² − 1.** A new kind of order was the first plan, with the loss's height in it. But the check of a batch knows no version. One lying validator
could have had the new bytes ordered before the activation, and every validator of 0.8.0 would have failed to decode them. Every older adapter and feed would also have
stopped at the first such block. The height was not needed: an order signs its generation, and the library never signs this one anew.

**A loss suspends if the ended epoch has version 5, or the loss names it.** Asking the next epoch's version is wrong, since a recovery's block can itself activate version 5,
and release 0.8.0 makes that block too. The configuration records the height in a new extension, because a loss can end an epoch of any version back to 1. The state's new part has
bytes only once that extension exists, so no earlier root changes.

**The outcome is the existing `paused`.** Every client already leaves the name or the key free for it. The commands and the adapter read the header to say whom it waits for.

**Clients that only a suspended member's record admits** may give orders and read headers, since that may be the member's own client, and it must be able to resume. They are refused all
else. A validator takes that role from its ledger twice a second, together with the records, and closes connections whose role has changed.

## What a loss could still bring back

| Undone | What covers it |
|---|---|
| A freeze, an account's key, a withdrawn certificate | The suspension |
| A new issuer | See below. |
| A validator's key, an operator's key, a retirement | The decision must cover the members' checkpoints, and keeps them. |
| A raised fence | No earlier signature survives the new generation. The key's holder raises it again, which a suspension allows. |
| A cancelled deal | Nobody can join a deal that was open. |
| A rejected hold | Only its own payee can accept it. |
| A switch, a cancelled switch or activation | The draft lists each. They give nobody a key. |
| A successor for a leaver's frozen accounts, an admission, an unfreeze, a resumed currency, an import | Undoing these takes authority away. |

**Issuers.** A script showed a replaced issuer that issued after a loss, and ended the pause itself. Suspension alone does not help, since the old issuer's own member may be the one
that the motion was against. So there are two measures. Validators keep the motion's proof in `orders`, and the loss then removes the old issuer. And without any proof, no issuer acts until a
Byzantine quorum has resumed. That quorum shares an honest member with the one that approved the motion, and this member has the motion repeated first.

Reopening the new issuer's account in the loss's block was rejected. It would have a new number and perhaps an outdated key, a false proof would give somebody the
right to make money, and every replay would have to learn of an account that no entry opens. A false removal only pauses a currency.

## What no design can promise

Take two histories that are equal up to the backups. In one a member freezes an account, and in the other it does not. Destroy every later record, the member's own included. Nobody
can then tell the two apart, so any rule that ever lets the account pay in the second lets it pay in the first. The avoidable part was that the validators' memory decided, while the member
still knew. The same argument covers a key, a certificate and a motion.

## The cost

Customers of an absent member cannot pay after a loss until the others replace its operator key or name a successor. Currencies with an issuer wait for 33 members. Operators have one more step.
No part of the file `orders` could be deleted: a network of version 4 still depends on all of it, and in version 5 it spares the members most of the repeating.

## A check by a model that did not write this

The proof of what no design can promise holds. The argument about issuers had a gap: members that were admitted after the loss counted as having resumed. On real processes, two newcomers and two of four members let a replaced issuer issue.
The quorum is now one of those members of the loss's time that still have their seats. If all of them have left, issuers wait no longer.

That quorum shares an honest member with the motion's approvers only if the members were the same. Otherwise it still has an honest member, which must know of the motion from the chain that was lost.
