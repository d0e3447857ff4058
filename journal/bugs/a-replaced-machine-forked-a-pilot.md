# A replaced machine forked a pilot

**Found by** a tester, a model, in the simulator. We had recorded it as a limit that no design removes. A reviewer saw that the proof covers only the machines that are cut off, and not the switch.

**How it showed.** Among five under `raft`, members 3 and 4 were cut off. Member 4 got a new key and a new machine, and four members switched to `pbft`. Member 0 then turned liar. With member 3 and the old machine it was a majority of the first epoch, and two proposals became final at one place.

**Cause.** `laggards_of_pilot` compared members and not keys. So the new machine's seal counted as if the old one had left the first epoch.

**Fix.** A replaced key counts as a leaver. The order to switch is refused until enough of the other keys have left its era.

**Still open.** A key can also be replaced after that order was judged, and then only `validator rekey` checks. A second look before the last block [halted the chain](a-second-look-halted-the-end-of-a-pilot.md), and was undone.
[The decision](../decisions/what-the-end-of-a-pilot-waits-for.md) has the options, the cost and what remains.

**The same mistake elsewhere.** A change of members that waited when a recovery's block entered `raft` took effect there. Version 6 drops it, and the members make the motion again after the pilot. In version 5 it still takes effect, and the switch waits as for any leaver.

**Tests.** In the simulator's `replaced_keys.rs`, the history with a key that is replaced before the order forked without the fix. Those with a key that is replaced after it, or while it is on its way, still fork, and are expected failures.
`from_version_6_on_a_recovery_that_enters_raft_drops_a_waiting_change_of_members` failed without the ledger's rule.
