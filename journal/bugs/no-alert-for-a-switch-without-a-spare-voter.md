# No alert for a switch without a spare voter

**Found by** a model that read the alerts.

**How it showed.** Among 7 validators, `raft` needs 4 and a switch out of it needs 6. With 6 up, `status` said that none may fail, but `SwitchyardNoSpareVoter` did not fire.

**Cause.** The metrics had only the running protocol's quorum.

**Fix.** The metric `switch_quorum`, which the alert also compares with.

**Tests.** A case in the validator's `alerts.yml`, which fails with the old rule, and the metric's value in `a_pending_switch_out_of_raft_leaves_no_margin_for_a_new_key`.
