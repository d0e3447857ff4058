# Reruns of holds and deals

A user's only answer to a crash or a timeout is to run the same command again. For each new operation, the obvious design made that unsafe or misleading.
These are arguments from the rules. The tests in `crates/cli/tests/paying/settling/` run each case.

## Placing a hold

`--expires-in 60` gives another deadline on each run. The job's digest covered the deadline, so a rerun would have been a `conflict`, which invites
a new name and a second hold.

We could have read the first deadline back and rebuilt the job. That fails for a refused hold, which has no record, and for lists. Instead the digest
sets every hold's deadline to 0. The ledger then finds the rerun `overtaken`, and the client reads the first result, as it does for any other cut. No rule of the ledger changed.

## Accepting and rejecting

We first thought of naming an accept after its hold. But a refusal, such as `frozen`, would use that name up, and each answer would cost one of the payee's daily names.
The ledger ends a hold once anyway, so answers have no name. After any refusal the client reads the hold's record, and only that decides between
a repeat, another end and `unknown`. The ledger's own `unknown_hold` is never passed on as a failure.

An accept copies the hold's reference, tag and digest, or the payee's credit could not be matched to its invoice. The record does not have them, so that costs
one block's read, unless the payee has the line from its feed.

## Joining a deal

Parties may net again only once the first deal is known to have failed, so its end must be kept for good, and that takes a name. One fixed name
would shut out a debtor that was short and has found the money. So each attempt has a random name, and the ledger's share keeps a party from joining twice.
Each join uses up to two of the party's daily names, and a party that has none left can neither join nor cancel.

Nothing proves that a share is absent. But the deal's record counts its parties, so a validator that leaves one out is caught by the count.

## Issuing

`issue --to A` has to find the issuer's account, in which its name counts. A motion can replace the issuer between a run and its rerun, which would then find the name unused
and issue again. Keeping former issuers in the state would have solved that, at the price of a list that grows and a new proof. Instead the command finds the issuer by itself only while that is the genesis's.
On a test network it also does so for a currency that the genesis gave no issuer.

## Receipts

`verify` promised exit status 0 only if everything had settled, and scripts hand over goods on it. A hold and a rejection both succeed in the ledger, so they would have passed.
They now exit with 1 unless `--expect` names their status.
