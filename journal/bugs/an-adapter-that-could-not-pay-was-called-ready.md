# An adapter that could not pay was called ready

**Found by** two testers, both models, on release 0.9.0.

**How it showed.** With a failed outbox, `/v1/status` stayed at 200, and such a standby took over. With a fast clock, `/readyz` said 503 while the
metric `ready` was 1, so no alert fired.

**Cause.** Only two of the five databases were checked. And a check that nobody had asked for skipped the test of commits, and overwrote its failure.

**Fix.** Readiness and promotion share one check of all five. Once the test of commits has failed, every check makes it until it passes.

**Tests.** `an_adapter_is_neither_ready_nor_promoted_once_any_of_its_databases_has_failed` in `iso_mirror.rs` in `crates/cli/tests/paying/adapter`,
and the first test in `status.rs` beside it.
