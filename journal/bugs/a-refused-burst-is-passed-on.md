# A refused burst of short reads is passed on whole

**Found by** a model that [compared replaced tests](../checks/replaced-fault-tests.md).

**What we tried.** The expected failure makes 200 reads of 500 accounts, but all 500 are the same account. A request names each account only once, so these are 200 short reads, which the client's pace lets through in a second.
With 500 different accounts, only 5 of the 200 were served in that second, where the test wants 20 to 59. So the pace already bounds what a burst costs other validators.

**It is open.** To pass the test as it is, the client would have to hold most short reads back for over a second while sound validators are idle. One liar that says `busy` could then make reads with a short timeout fail. We did not build that.

**Tests.** `a_refused_burst_of_long_reads_is_passed_on_only_at_the_clients_pace` passes with no change to the client.
`a_flood_of_reads_that_a_validator_has_no_room_for_spills_over_only_in_part_until_it_has_waited` is unchanged, and is still expected to fail.

**Since 0.9.0** the client has no pace, and the first of those tests went with it. A client has only 16 reads of one kind in flight, whoever answers them, which `a_refused_burst_of_reads_is_passed_on_only_a_few_requests_at_a_time` checks.
The expected failure still asks that most of the burst fail while sound validators are idle, and we still did not build that.
