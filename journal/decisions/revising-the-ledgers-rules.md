# Revising the ledger's rules

> Superseded by [The upgrade to version 3, and the import of old names](upgrade-to-version-3.md).

**Problem.** Three bugs needed new rules: [further payers](../bugs/one-list-by-a-program-and-as-a-file.md), [named orders](../bugs/named-orders-without-a-limit.md) and
[outdated ids](../bugs/refused-lines-that-outlived-their-job.md). Stored blocks must execute to the same roots, so the rules need an ordered point from which they hold.

| Option | Why not |
|---|---|
| A version 3 of epochs | It is in each epoch's configuration, so earlier clients and `verify` could check no receipt |
| An `upgrade` submission that changes only the state | Every new network gets a block that nobody asked for, or runs its first payments under the old rules |
| A date | An earlier release may run past it |
| A mark in the protocol's memo | A liar could have had it ordered before the upgrade, and no validator could then replay its log |
| **A bit in the proposal that earlier releases refuse to decode** | |

The bit is the highest of the memo's length, so no size changes. Files that hold it need [a new format version](../bugs/the-old-binary-erased-new-blocks.md). The first marked proposal of version 2 sets the rules in the state, for good. An unmarked proposal counts as untimely, as any from before a
restart soon does. So a lying leader cannot put the rules off, and a proposal that was prepared before the upgrade is still carried over and executes as it did.

A decision that accepts no loss stays unmarked, so that all decisions on one base make the same block.

**A slip on the way.** A parcel takes its proposal apart and makes it again, which would have marked an old proposal and changed its id. The contents can no longer be encoded without the mark.

**Tests.** `the_rules_hold_from_the_first_revised_proposal_that_is_not_undone_and_then_for_good`, `a_leader_cannot_put_off_the_ledgers_revised_rules`, and the samples of earlier releases.

**Cost.** The log and the wire change, so there is no way back, and an earlier release cannot `audit` new blocks. The state has 14 more bytes to hash in each block.
