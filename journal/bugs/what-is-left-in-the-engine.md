# Five bugs of the engine that were weighed and left

A model read the code behind each. No fix was built or run.

**The first commit after the only holder's hole.** The asker could walk back from the certificate that it is given, a step at a time. But a patch must state the time of the block before it, and nobody holds that block.
The first block's own time is a safe upper bound while the hole stays open. Once another peer fills the hole, reads by time between the true and the stated time would find no patch, also under release 0.7.0. So it needs a new kind of patch.

**A validator that announces a version and then stops, or lies.** Nobody can tell it from one that stops just after the activation. Either leaves too few upgraded validators only if the members chose a bare quorum as the threshold.
`known_bug_a_validator_that_stops_just_after_its_announcement_counts_towards_an_activation` shows the stall.

**A stranger in a vote of a later epoch.** An honest peer that has seen an admission first sends the same bytes, so the sender cannot be convicted at once. Any rule that convicted at once would convict that peer too, against promise O18. The message is dropped, or judged when its epoch begins.

**Two prepared forks that fill a follower's room.** A validator holds 12 MiB on a proposer's word, and a full quorum has 17 of the 33 honest validators. So all prepared forks come to about 23 MiB, and with its own 12 they fit a follower's 48.
A narrow panel's quorum has fewer honest members, and the engine's `budget.rs` counts another 12 MiB for it, which still fits.
`a_follower_takes_the_last_of_three_forks_that_quorums_have_backed` passes too. So no way to show this bug is known, and it has no expected failure.

**Long commits after a catch-up.** A server could follow each stretch with a certificate for every dozen blocks. They must come after the whole stretch, or the asker would ask again after each, and its trail would break.
A request now gets one bounded reply, so this needs a new request and a new wire version. A certificate of a proposal that is already final need not count against its sender's checks.
