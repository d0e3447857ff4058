# Reads of names held the disk threads for minutes

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** After a burst of 400 calls of `GetNames`, another connection's `GetBlock` took 125 s.

**Cause.** Each call took a thread for a second, and skipped its connection's queue. So did holds, currencies, rosters and heights.

**Fix.** All of them now use the connection's queue, and a read of names gives up its thread every 10 ms. Ending the page early was rejected, since the client of release 0.7.0 takes a short page for a lie.

**Test.** `a_read_of_a_block_does_not_wait_out_another_connections_reads_of_names`. It was seen to fail without the fix.

**Cost.** A connection that asks for many long pages at once is told `busy`.
