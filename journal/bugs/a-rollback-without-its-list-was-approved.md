# A rollback without its list of blocks was approved

**Found by** a model that [checked the rollbacks of version 5](../checks/losses-in-version-5.md).

**How it showed.** `recover approve` signed a draft whose list of sealed blocks had been cut out, and validators would have sealed it. Only `show` and `submit` refused it.

**Cause.** `Decision::judge` looked only at a list that was there, and the chain silently records none that does not end with the base.

**Fix.** The judge objects to any rollback in or into version 5 whose approvals sign no list that ends with its base. `approve` demands one even without a checkpoint.

**Tests.** `a_rollback_must_list_the_blocks_up_to_its_base` failed first. `a_rollback_lists_its_sealed_blocks_for_every_checker_and_follower` tries `approve`.
