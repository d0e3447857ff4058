# An undone retirement shut the member's clients out

**Found by** a model that tested [the fix for withdrawn clients](a-loss-let-withdrawn-clients-back-in.md) on real processes. That fix caused it, and no release had it.

**How it showed.** A loss gave a leaver its seat back, and every other validator refused its clients for good.

**Cause.** A retirement empties the member's list of clients, which was noted as their withdrawal.

**Fix.** Only the lists of present members count.

**Test.** `a_retirement_withdraws_nothing`. It failed with the fix taken out.

**Cost.** A restored validator admits a leaver's clients until it has caught up with the retirement, as in release 0.7.0.
