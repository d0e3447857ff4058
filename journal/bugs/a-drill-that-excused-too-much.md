# The drill excused transfers that never got a receipt

**Found by** a model that read the drills' reports. In one run of `small/pruning`, 132,377 transfers got no receipt, and no line was broken ([the sixth check](../checks/the-sixth-check.md)).

**Cause.** `progress` waived a missing receipt if the transfer's wait had met any time without a quorum, however short. The load sent each transfer once, and the client may give up after 5 s when it has too many in flight.

**Fix.** The load sends a transfer again for as long as its id lives. A missing receipt is excused only if the wait lasted that long, and then at most 10 s of it may have had a quorum.

**A second reading** found the first version looser in one way: it retried in silence, so a client's failure with no outage passed. Each failed attempt is now recorded, and judged by the old rule.
A transfer that lapses after an outage of 50 s is still excused, since the 10 s that any transfer may wait make up its minute.

**Cost.** A drill with a long outage now has its whole backlog to settle, so it is harder to pass.

**Test.** `an_unanswered_transfer_that_only_met_a_short_outage` changes one such receipt in a true record, which the old rule let pass.
