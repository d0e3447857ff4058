# A cut-off validator passed for an idle network

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** `credits` through a validator without peers waited for ever, while the others paid.

**Cause.** Any quiet stream counted as service.

**Fix.** Only a proof of the latest block counts. A feed that has none for its timeout fails, and can be resumed.

**Test.** `a_quiet_feed_waits_only_while_the_network_is_proved_idle`. It was seen to fail without the fix.

**Cost.** A quiet feed makes four proved reads in each timeout. It also fails in a stall that outlasts the timeout, where it used to wait.
