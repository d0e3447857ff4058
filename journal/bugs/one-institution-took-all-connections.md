# One institution took all connections

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** One bank's certificate opened about 190 connections to each validator, and kept them busy. A member's payment, the overseer's
restriction and the withdrawal of that certificate all failed.

**Cause.** A new connection could replace only an idle one, whoever held the others.

**Fix.** Places are [shared by who answers for them](../decisions/sharing-the-gateway.md). The same mistake was in three more places, which now use the same rule.
Streams were shared by certificate alone. An overdrawn room closed the largest connection, although one party could hold more in many small ones. And a flood
of new connections pushed out the oldest handshake, whoever's it was.

**Tests.** `crowds.rs` in `crates/settlement/gateway/tests/api`, and the tests in the gateway's `owner.rs` and `room.rs`.
