# Reads of past heights lacked the freezes and keys that a loss had kept

**Found by** a model that tested [what a loss keeps](a-loss-gave-authority-back.md) on real processes. No release had it.

**How it showed.** `balance --height 3` showed a kept freeze and key. The same read 1,500 blocks later showed neither.

**Cause.** Old heights are read by following the entries of blocks, and kept orders are in the recovery's proposal.

**Fix.** The replay stops at every recovery, and applies what it has kept.

**Test.** `scripts/known-issues/mended/past_reads_after_a_loss_that_keeps_orders.py` failed before the fix.

**A second cause.** The ledger passed over a kept order if the account had another keeper in the backups, and froze it if there was no room for its key. The replay could see neither, and a second model showed on real processes that the replaced key then paid. The ledger now applies every kept order to any account that stands, since each had settled and the members have approved it.
A loss can thus take a member about 840 keys beyond its share. `the_ledger_and_a_read_of_an_old_height_keep_an_order_although_the_account_has_another_keeper` shows the keeper's case.

**Looked for elsewhere.** Only this replay derives freezes and keys from entries. Adapters read both from the ledger, archives give neither, and an audit executes the recovery's proposal.
