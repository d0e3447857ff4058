# Routes for peers showed payments to strangers

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** With no token, `/v1/peer/redeliveries` named a line's payee and whether it was refused, and `/v1/peer/notices` gave a payment's
amount.

**Cause.** Both looked at the payment before they checked the digest or the signature.

**Fix.** Those checks come first, and have one answer for all failures.

**Tests.** `a_stranger_learns_nothing_of_a_payment_from_the_routes_for_peers` in `iso_notices.rs` in `crates/cli/tests/paying/adapter`.
