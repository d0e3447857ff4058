# What version 4 has changed

Version 4 is only for faults that no client can close by itself.

## The rules

| Fault | Rule from the activation on | State |
|---|---|---|
| [A payment beside a list's claims](../bugs/single-payments-ignored-claims.md) | A first cut is a `conflict` if its payer has claims on the name and none is this job's. A whole job must also be ahead of its rivals. `pay` then needs no read. | None new |
| [A raw retry beside its first try](payments-that-no-rule-can-tie.md) | `NAME+refused` cannot begin before `NAME`, or after `NAME` has wholly settled. | None new |
| [Claims waste names, and a pause stops them](../bugs/claims-were-treated-as-payments.md) | A claim uses a daily name, is wasted only by a frozen payer, and passes a pause. | None new |
| One payee in a paused currency stops a file | A payment or a hold meets a pause only in its payer's currency. | None new |
| [A new issuer issues again](../bugs/a-new-issuer-issued-again.md) | An issue or a redemption is `overtaken` if another issuer of the currency has changed its supply under the name, in any try. A `conflict` would invite a new name. A founding issuer's job from before version 4 counts if its hash fits the same lines. | A record in the book. The design had a list of former issuers, which would have refused names that had issued nothing, missed retries, and made the fetch depend on the state. |
| [A payee relabels its payer's debit](../bugs/a-payee-relabelled-its-payer-s-debit.md) | An answer has its hold's reference or none, and its tag, digest and return mark or none of those. | The 16 bytes that an open hold left free in its cell |
| [An earlier try outlives a refusal](../bugs/an-earlier-try-outlived-a-refusal.md) | A refused join or accept makes earlier ids of it late. | A memo among the ids |
| [A retry splits a pruned group](../bugs/a-retry-settled-part-of-a-group.md) | The ledger notes refused groups, and each issuer's predecessor. | [Notes](the-ledgers-notes.md) in the book |
| [A reader gets no statement](../bugs/no-statement-for-a-reader-on-an-idle-network.md) | A proposal's first block is later than its parent. | None new |
| [A statement lacks rows](../bugs/a-closed-statement-gained-rows.md) | Statements show every notice and refusal of a line. | None new |
| [A cancelled deal after a loss](../bugs/a-cancelled-deal-was-joined-after-a-loss.md) | A deal that was opened before an accepted loss takes no further join, and can only be cancelled or expire. Holds stay, since a payee may have delivered against an undone accept. | The height of the last loss |
| A loss brings back withdrawn certificates and replaced keys | The decision names the digest of the newest certified roster, and the keys and retirements that surviving handoffs prove. The recovery's block restores them. Approvers see both, since a thief may have posted on the lost chain. | None new, but the decision gets a second, optional part |
| A loss back to before version 3 reuses a member's number, and undoes an activation | The old ledger applies the whole `Loss` if that names version 4 or later, as no stored chain does. An admission may skip numbers. | None new |
| A new validator key beside a change of members stalls the network | A validator's key is not replaced on its member's word alone while a change of members or a switch out of `raft` waits, nor the reverse. | None new |
| A lying leader puts a payment before the release of an overdue hold | The payment is `full` if that release would fund it. Releasing before the lines would have changed every reader of a step. | None new |

## The traps

1. The trial release lets one binary play both sides. The real 0.7.0 must run beside this build first.
2. No code checks a batch by its version, and `Content` always writes 3. None of these rules needs a new kind of submission, so keep it that way.
3. `Loss`, `Recovery`, the rollout and the roster are decoded with `.ok()`. One new field would make every stored one read as none, so new facts go into new extensions.
4. `Contact::flaw` runs whenever a submission is decoded. Tightening it would refuse stored blocks.
5. A recovery's block runs under its base's version, which may be 3 or older. Its new rules must depend on `Loss::version`, and all its sealers need this release.
6. Raising `NEWEST` moves most fixtures and the simulator off version 3, so some must be pinned to it. Python's verifier must learn the new genesis.
7. `Shelved::fetch` must fetch the keys of claims, first tries and issues. Otherwise a shelved record reads as absent, and validators diverge. They all follow from a submission alone, and the tests of these rules run with the records both in memory and on the shelf.
8. `dialect::translate` passes over broadcasts, so a changed broadcast needs code of its own.

The block that activates the version must stay as 0.7.0 makes it. So the state has no new part, and nothing is converted.
