# A test's stall ended by itself

`an_adapter_is_not_ready_on_a_network_that_proves_its_latest_block_but_commits_nothing` failed once, because its network committed. It starts four validators with clocks 0, 1, 2 and 3 days ahead, and each then doubts the time.

We first suspected the order of the starts. But a validator forgets a peer's clock after a second of silence. Without the slowest clock, the median of the other three leaps by a day, and they hold to the time that they had agreed on.
Pausing validator 0 for three seconds ended the stall on real processes, and a payment settled. A crowded machine does the same. So the adapter was right to be ready, and the test's premise was wrong.

The test now starts only the first three. They are a quorum only together, so their median cannot move, and the same pauses left them stalled. Its assertions are unchanged.

An adapter in another test once vanished while it was paused, and we had not found out why. [A hangup can do that](an-adapter-stopped-under-nohup.md). The tests now print every adapter's warnings and panics, and the exit status of one that has ended by itself.
