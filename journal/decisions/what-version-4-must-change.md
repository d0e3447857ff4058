# What version 4 must change

This is a design, and none of it is built. Version 4 is only for faults that no client can close by itself.

## The rules

| Fault | Rule from the activation on | State |
|---|---|---|
| [A payment beside a list's claims](../bugs/single-payments-ignored-claims.md) | A first cut is a `conflict` if its payer has claims on the name and none is this job's. A list reads its name after claiming, so one of the two always sees the other. `pay` then needs no read. | None new. The claims' keys follow from the name. |
| Claims waste names, and a pause stops them | A claim is a named payment of zero to oneself under a claim's label. It uses a daily name, is not counted as wasted, and passes a pause. | None new |
| One payee in a paused currency stops a file | A payment or a hold meets a pause only in its payer's currency. | None new |
| [A new issuer issues again](../bugs/a-new-issuer-issued-again.md) | A first cut that issues or redeems is a `conflict` if a former issuer of the currency has used the name. Issuers that were replaced before the activation still need the client's search. | A list of former issuers, under a new leaf beside the currencies, whose proofs must not change |
| [A cancelled deal after a loss](../bugs/a-cancelled-deal-was-joined-after-a-loss.md) | A deal that was opened before an accepted loss takes no further join, and can only be cancelled or expire. Holds stay, since a payee may have delivered against an undone accept. | The height of the last loss |
| A loss brings back withdrawn certificates and replaced keys | The decision names the digest of the newest certified roster, and the keys and retirements that surviving handoffs prove. The recovery's block restores them. Approvers see both, since a thief may have posted on the lost chain. | None new, but the decision gets a second, optional part |
| A loss back to before version 3 reuses a member's number, and undoes an activation | The old ledger applies the whole `Loss` if that names version 4 or later, as no stored chain does. An admission may skip numbers. | None new |
| A new validator key beside a change of members stalls the network | A validator's key is not replaced on its member's word alone while a change of members or a switch out of `raft` waits, nor the reverse. | None new |
| The first payment after an outage meets holds that are long overdue | A block releases overdue holds before its lines. Releases are stored and listed after all submissions today, so this changes every reader of a step. Take it only if empty blocks prove not to be enough. | None new |

## The traps

1. The trial release lets one binary play both sides. The real 0.7.0 must run beside this build first.
2. No code checks a batch by its version, and `Content` always writes 3. None of these rules needs a new kind of submission, so keep it that way.
3. `Loss`, `Recovery`, the rollout and the roster are decoded with `.ok()`. One new field would make every stored one read as none, so new facts go into new extensions.
4. `Contact::flaw` runs whenever a submission is decoded. Tightening it would refuse stored blocks.
5. A recovery's block runs under its base's version, which may be 3 or older. Its new rules must depend on `Loss::version`, and all its sealers need this release.
6. Raising `NEWEST` moves most fixtures and the simulator off version 3, so some must be pinned to it. Python's verifier must learn the new genesis.
7. `Shelved::fetch` must fetch the keys of the claims and of the former issuers' names. Otherwise a shelved record reads as absent, and validators diverge. A motion in the same proposal adds an issuer, so it fetches the present issuer's too.
8. `dialect::translate` passes over broadcasts, so a changed broadcast needs code of its own.

The block that activates the version must stay as 0.7.0 makes it. The two new pieces of state are therefore absent from the root while they are empty.
