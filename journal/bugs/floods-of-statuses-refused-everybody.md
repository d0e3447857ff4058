# A flood of statuses got other connections refused

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** With 1,500 calls open on one connection, half of the statuses, handoffs and old balances of another were `busy`.

**Cause.** Those kinds each had one queue for all connections, and so had proofs of freshness and decisions.

**Fix.** Every kind now queues on its own connection first.

**Test.** `a_flood_of_a_scarce_kind_of_call_gets_only_its_own_connection_refused`. It was seen to fail without the fix.

**Cost.** Each connection's queues take about 1 KiB more.
