# Reads of old balances hung every other read

**Found by** a model that sent 400 reads of a height that the ledger had forgotten. A read of one block then waited over 10 s, and nobody was told `busy`.

**Cause.** Such a read rebuilds the state from disk, which took 0.14 s, but counted as one of 20,000 a second. All of them queued for the two threads that read the disk.

**Fix.** They take one of those threads at most, and one that would wait over 500 ms is answered `busy`, as the manual says of all reads.

**Cost.** Several statements of old periods at once get half the threads that they had.

**Test.** `reads_of_old_balances_that_would_wait_long_are_busy_and_other_reads_are_not`.
