# Version 4 took orders that are unsafe there

**Found by** testers, all models, before release 0.9.0, which fixed both only in version 5. An upgraded network stays in version 4 until a motion passes.

**How it showed.** An account that got an old key back revived what the key had signed, so a standby adapter paid twice. And members that were retired
under `raft` could continue the old chain with later liars.

**Cause.** Version 4 notes no earlier keys, and lets the members change under `raft`. Its rules are frozen.

**Fix.** Before version 5, a validator takes neither order from a client: no change of members under `raft`, and no move to a key whose fence has been raised.
A leaked key can always be replaced by a new one. The refusal is `unauthorised`, which clients know may pass, since a validator of release 0.9.0 still takes the
order. It is not in execution or in votes, where it would fork or stall a network of both releases. The command also checks a change of members before it
sends it. It cannot check a key, since no call gives a key's fence. The alert `SwitchyardActivationDue` fires until the newest version is active.

**What remains.** A validator of release 0.9.0, or a liar, can still have such an order carried out in version 4. Each needs its member's signature or a
quorum's approvals. The simulator's test of cut-off leavers passes no gateway, and so is still expected to fail.

**Tests.** `hazards.rs` in `crates/settlement/gateway/tests/api`, `a_key_that_comes_back_in_version_4_…` and `the_members_do_not_change_under_raft_in_version_4`
in `crates/cli/tests`, and the alert's case for `promtool`.

**Cost.** In version 4, an account cannot move to an adapter's key that is in use. It can be opened under that key, or get a new one.
