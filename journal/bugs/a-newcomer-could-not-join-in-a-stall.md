# A newcomer could not be set up in a stall

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** One founder of four stopped just after an admission. The network needed the newcomer, whose `member join` failed with `behind`.

**Cause.** The command demanded a live quorum's word on the members.

**Fix.** Without a quorum, it goes by the handoffs and records that one validator proves.

**Test.** `a_newcomer_is_set_up_although_the_network_has_stalled_without_it` failed before the fix.

**Cost.** In a stall the command first waits for its timeout.
