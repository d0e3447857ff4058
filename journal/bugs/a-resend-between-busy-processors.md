# A resend between busy processors

**Problem.** `waiting_for_a_processor_is_not_taken_for_congestion` passes with its own seed, and failed with 8 of 200 others. It gives both ends of a link pauses of up to
100 ms, and allows a batch 500 ms beyond the line's delay. The question was whether the link sometimes does take those pauses for congestion.

**It does not.** In 600 runs, which are 200 seeds on each of the three lines, the link never lowered its rate. All 8 failures were on the line of 75 ms with 1% loss, and none of them
sent a byte by TCP.

**Cause.** Parity is sized to leave one segment in 10,000 unmended, and a run sends 16,800. Such a segment is sent again. That takes three crossings of the line, the wait of an
acknowledgement, and five or more pauses, which is 765 ms or more if all are long. The test's limit of 575 ms cuts through that distribution.

| Option | Seeds over the limit, of 200 | Slowest batch: median; worst | Cost |
|---|---|---|---|
| **As it is** | 8 | 450; 699 ms | |
| Run an acknowledgement's wait from the datagram's arrival in the socket (commit d4becd3b) | 6 | about 450; 780 ms | One more field. The guess that this wait mattered was wrong. |
| Leave one segment in a million unmended | 0 | about 460; 561 ms | At 5% loss, small batches take 1.25 packets each, where another test allows 1.1. |

The last row confirms the cause. It was not taken, since it spends packets on every lossy line to shorten a wait that needs both processors to be starved.

**What changed.** The test keeps its seed and its limit. It and its sibling with a backlog in the sockets now also assert that the rate never falls, which is what their names claim. A change to the order of
packets still has about one chance in 25 of exceeding the limit by bad luck.

**A find on the way.** The new assertion failed in the sibling whose line sheds 150 ms of delay at once. No datagram is lost there, but 300 of a round's 2,131 were overtaken and so counted as lost,
which lowered the rate. That test still keeps its limit on time. This was left as it is, and the assertion covers only lines whose delay is steady.
