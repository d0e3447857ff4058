# Undone newcomers never halted

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** Two newcomers whose admission a loss had undone went on certifying the given-up chain, although they could reach a recovered validator.

**Cause.** Only the holder of a recovery gave notice of it, and only to peers that it dialled. It dials no retired number.

**Fix.** Any validator whose dial fails over keys now proves its own chain, which shows that it is no stranger. The answerer then proves its recovery on the same connection. A peer that hangs up on a proof of later epochs counts as such a failure.
This was expected to need a new wire version. It does not, since release 0.7.0 takes the first half as an ordinary notice and hangs up.

**Test.** `an_undone_newcomer_halts_although_nobody_dials_it`. A run against release 0.7.0 failed.

**What is left.** Both ends need this release. Newcomers whose chain has retired every member of the standing one dial none of them.
