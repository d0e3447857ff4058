# A standby that copied nothing was called ready

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** Behind 1.5 Mbit/s, a standby fetched its first page again and again. It logged nothing, showed `warm` 1, and had none of five
recalls once it was promoted.

**Cause.** A page of over 2 MiB had to arrive within 10 s. A failure was logged only after a success, and warmth ignored the mirror.

**Fix.** An answer may take any time while its bytes keep coming, and a standby hands over its own rows in pieces of 32 KiB. `mirrored` and `warm` go
by the last moment at which it had everything, so no kind of hang can leave them on. Warmth lasts for a minute after that. Ending it at once would
call a standby cold just when the first adapter has died. A lack of copies never refuses a promotion, since a standby cannot tell a dead adapter from
one that it cannot reach.

**Tests.** `an_answer_may_take_any_time_while_its_bytes_keep_coming` in `courier.rs`, the test in `mirror/progress.rs`, and
`a_standby_that_cannot_copy_is_not_called_ready_but_can_be_promoted` in `iso_mirror.rs` in `crates/cli/tests/paying/adapter`.

**Cost.** `warm` falls to 0 a minute after the first adapter has died, although a promotion still works.
