# Audits judged wrongly

**Found by** three models, testing reports, recoveries and storage.

**How it showed.** `audit` exited 0 on half a chain, and on no block at all. It called a sound chain not valid when it changed validators, and held blocks pruned.

**Causes.** It stopped at the height that its first source claimed, and counted validators as agreeing at their own heights. A second source's commit could begin among steps
that were already applied, which it took for a broken chain. It tried each source once. By reading, one liar's junk was enough for "not valid", and the checkpoint and recoveries were ignored.

**Fix.** It first gets the latest header from f + 1, and must reach that block. Only those that sign for it agree. Without a quorum, `valid` is null and the exit status is 3.
It goes round the validators for as long as any gives more, and skips steps that it has. A commit's certificate is now checked before it is executed, and a flaw leaves no trace, so
another source can go on. "Not valid" takes a certified block that executes differently, a second certified block, or f + 1 flaws. The handoffs that the client has proved, the checkpoint's among them, pin the chain.

**Tests.** Those in `audit/sources.rs` and `audit/auditor/tests.rs`, and `validators_that_hear_no_quorum_cannot_show_that_their_chain_is_whole`.

**Cost.** An audit of a network without a quorum no longer exits 0. A validator that lags adds 3 s.
