# Reads of past heights lack the freezes and keys that a loss has kept

**Found by** a model that tested [what a loss keeps](a-loss-gave-authority-back.md) on real processes. No release had it.

**How it showed.** `balance --height` showed a kept freeze and key. After 1,500 more blocks, the same read showed neither.

**Cause.** Old accounts are followed through the blocks' entries, and a salvage is in the proposal's memo.

**Fix.** None has been tried yet. `Replay` must apply the salvage, and the index of activity must not skip its block.

**Test.** `past_reads_lack_kept_orders.py` is expected to fail.
