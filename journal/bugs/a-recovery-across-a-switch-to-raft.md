# A recovery across a switch to `raft`

**Found by** two models, one testing recoveries and one checking clients' histories.

**How it showed.** Of five validators, one is down, and one dies after it has sealed the last block before a switch to `raft`. The other three pay on,
and lose their disks. `recover propose` said that no receipt was lost, and undid all of the `raft` epoch.

**Cause.** It counted own disks against the quorum of the epoch that the survivors were in. But their highest seal ended that epoch, and the next
had a smaller quorum, which needed none of them.

**Fix.** A validator's status says whether the fault model turns at its frontier. If any has sealed such a block, loss is judged by the crash quorum. No
later epoch matters: an own disk that had sealed anything in the next would show its handoff.

The same word mends the opposite case, which a testing model had seen once. A decision at a switch out of `raft` takes the exit quorum, but `propose` asked only
for a majority, so `submit` ended in `unknown` for ever. It now says `not_enough_validators`.

**Tests.** `a_sealed_switch_to_a_crash_epoch_is_judged_by_that_epochs_quorum`, `a_decision_that_leaves_a_crash_epoch_waits_for_the_exit_quorum`.

**Cost.** Such a recovery needs `--accept-loss`, even if the `raft` epoch never began.
