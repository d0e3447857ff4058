# Unapproved decisions stopped all payments

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** A client without any key kept four `Recover` calls open at each validator. Each decision named 490 newcomers and had 1,960 false
approvals and a protocol's name of 112 KB. Payments took 16 to 37 s.

**Cause.** The decision chose its own voters, each signature's check encoded and hashed all of it, and that ran on the thread that serves payers.

**Fix.** Lists and names that no network can need are refused first. The known members' quorum is checked before any set that the decision names, and the
decision is encoded once. The check runs on a thread of low priority, and [no call but a submission](../decisions/sharing-the-gateway.md) runs on the payers' thread.
Beside 960 such calls in 30 s, the slowest of 773 payments took 0.09 s.

**Tests.** `threads.rs` in `crates/settlement/gateway/tests/api`, and the tests in the gateway's `threads.rs`, `usage.rs` and `read/turns.rs`.
