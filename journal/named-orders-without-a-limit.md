# A member's named orders have no daily limit

**Found by** a model that sent useless named orders: 29,000 to 44,000 a second, each of which keeps 89 bytes on every disk for good. **It is not mended.**

**Cause.** `admit_name` limits only accounts' names.

**Why the rule was not simply added.** Stored blocks must execute to the same roots, so a new rule needs a point from which it holds. The ledger's versions give one, but a version is part of each epoch's
configuration, so clients and `verify` of earlier releases could no longer check a receipt. A limit at the door would not bind a member's own validator.

**Next.** Three other known issues also need a new rule: a name that binds every payer, refused lines that are tied to their job, and a stream's order that the client signs. One new version could serve them all.
It might be kept in the ledger's state alone, which clients do not read.

**Test.** `a_members_orders_that_change_nothing_run_out_of_names` is expected to fail.
