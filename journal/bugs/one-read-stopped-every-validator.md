# One read stopped every validator

**Found by** two testers, both models, on release 0.9.0.

**How it showed.** `GetLine` with an index past the last line of its block aborted the validator or observer that got it. Through `Witness`,
a client that could read from one validator ended all four.

**Cause.** A block's list of first indexes ends with its number of lines, and the search took that for an entry. Release builds aborted on any panic.

**Fix.** The search leaves that last number out. A panic in a read now [fails only that read](../decisions/containing-panics-in-reads.md).
The other calls' indexes were read for the same mistake, and seeded boundary values were given to every call in a build that checks for overflow. Neither found another.

**Tests.** `panics.rs` and `generated.rs` in `crates/settlement/gateway/tests/api`, `scripts/known-issues/mended/no_request_ends_a_process.py`, and the tests of `crates/server/src/panics.rs`.
