# A listed observer that prunes carries no old block

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it shows.** A client that reaches only an observer from its list of addresses gets no blocks or receipts that this observer has pruned, although validators hold them. With `--observer` it gets them.

**It is open,** with no attempt yet. `scripts/known-issues/open/listed_pruning_observer_carries_nothing.py` shows it.
