# Repeated adoptions stalled everybody

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** A sponsor repeated one order, which adopts 65,536 accounts, 60,000 times. Other members' customers had no receipt for 9 to 19 s.

**Cause.** The order has 237 bytes, and takes the ledger 0.45 ms. Gateways, windows and proposals counted only its bytes.

**Fix.** They count [its cost](../decisions/a-cost-for-each-submission.md). The longest gap is now 1.3 s in a build for tests, in versions 5 and 6 alike. The sponsor's own orders wait, and many get `busy`.

**Tests.** `costly_orders_get_the_share_of_as_many_bytes_and_wait_without_being_refused` for the gateway, `costly_orders_take_turns_the_pipeline_and_their_origins_window_as_large_batches_do` for the engine, and
`every_kind_costs_what_it_causes_once_and_when_repeated` for the prices.
