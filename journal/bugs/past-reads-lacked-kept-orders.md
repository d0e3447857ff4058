# Reads of past heights lacked the freezes and keys that a loss had kept

**Found by** a model that tested [what a loss keeps](a-loss-gave-authority-back.md) on real processes. No release had it.

**How it showed.** `balance --height 3` showed a kept freeze and key. The same read 1,500 blocks later showed neither.

**Cause.** Old heights are read by following the entries of blocks, and kept orders are in the recovery's proposal.

**Fix.** The replay stops at every recovery, and applies what it has kept.

**Test.** `scripts/known-issues/mended/past_reads_after_a_loss_that_keeps_orders.py` failed before the fix.

**What is left.** The replay sees only the accounts that it follows. By reading, it still differs from the ledger where that passes over a kept order, because the account has another keeper in the backups or there is no room for its key.
