# A laggard executed far ahead of its commits

**Found by** a tester, a model, on release 0.9.0. It is mended only in part.

**How it showed.** Over a million holds expired while one of four validators was paused for 100 to 150 s. It then took 500 to 1,020 MiB more than its peers, under a cap of 185 MiB.

**Cause.** A proposal without batches takes no room, so a laggard gathered 2,048 of them and had them all executed at once. Their commits waited behind them in the ledger's queue. Until its commit, each block keeps 512
releases, a tree and an undo record.

**Fix.** While a certificate waits for its commit, the engine executes up to that certificate, or 256 proposals beyond the last commit if that is further. In the simulator a laggard had 2,083 executions queued, and now has 256.

**What remains.** The tester's case still fails. In one run of a build for tests, the laggard took 374 MiB more than its peers, and the manual allows 299. The rest was not traced. Two guesses are that one commit can
have about 700 such proposals, and that commits with their releases queue for the log and the gateway.

**Test.** `a_laggard_executes_only_so_far_ahead_of_its_commits`.
