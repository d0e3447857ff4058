# A rollback builds only on final blocks

**Problem.** A rollback built on the highest seal, and so [revived blocks whose rivals had been final](../bugs/a-rollback-revived-a-block-that-was-never-final.md). Under load on long links, 42 of a tester's 50 kills left blocks that were only sealed.

**Options for the base.** Only the last was built.

| Option | Verdict |
|---|---|
| Freeze the accounts that such blocks open | It needs a new version of the ledger, and covers no payments, keys or currencies. |
| List their payments for the members | It only warns. |
| A certified block, a `raft` seal or any earlier decision | This was the plan. But a decision that one validator has sealed can itself lie on a lone seal, whose rival the others then certify. |
| [Five rules](../../crates/procedures/recovery/src/findings/base.rs), each of which rules a certified rival out | Chosen. They add a quorum's seals in one round, which keeps the usual last block of backups that were taken at one moment. They take an earlier decision only on a final block, or if its sealers leave no quorum. |

The first form of those rules trusted every `raft` seal. But a recovery without a rollback keeps only sealed entries, so it may have left that one out, and it retires no account number. Such a seal now counts only if no lost chain has a recovery.

**Options for the sealers.** A validator refuses a decision that leaves out its seal, and the quorum may need that validator.

| Option | Verdict |
|---|---|
| Waive that for every rollback on a certified block | This was the plan. But an approved rollback that was never needed could then be sent just when the next block is sealed everywhere, and undo a receipt from after its draft. With this option planted, `no_rollback_gives_up_a_seal_from_after_its_draft` ends with two final blocks at one height. |
| Waive seals from before the process started | A survivor that was never restarted would still refuse. |
| Have a process take a new name with each seal | A late seal would void a decision without a rollback too. |
| The decision names each seal that it gives up | Chosen. The name is a hash of the process and the seal, and is a further entry of `starts`. So no format changes, approvals sign it, and release 0.9.0 passes over it. |

**Receipts.** The certificate in a drafter's `--receipt` proves its block. It goes into the decision's file, so that every member's `show` comes to the same verdict.

**Cost.** A rollback gives up the blocks that fewer than a quorum show as sealed, although they may have receipts that nobody brings. The draft says so in a line `not final`.
A validator of release 0.9.0 does not give its seal up. Its status shows that, and `propose` refuses if the quorum needs it.
The commands of release 0.9.0 count the further entries as validators in their text, refuse a draft that leaves out a seal, and cannot read a file that carries a certificate.

**What is left.**

- Validators cannot enforce the rule, since they see neither receipts nor each other's word. The commands of release 0.9.0 still draft the old way.
- If more than n − q validators have sealed a decision, the next must build on it, since they refuse anything else. Its base can have a certified rival if some of them lie, or if it is a rollback that release 0.9.0 drafted.
