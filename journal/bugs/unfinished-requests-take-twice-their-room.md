# Unfinished requests take twice their room

**Found by** a model that measured resident memory.

**Cause.** Most of the excess is [the allocator's slack](../decisions/client-memory.md), in huge pages that closed connections have freed.

**What we tried.** [Earlier attempts](../decisions/four-limits-that-stay.md#unfinished-requests) counted every request several times. This one did so only until its last byte had come, which spares calls that wait for their answers.
These are the MiB by which resident memory grew, with a room of 21.

| An unfinished request counts | Unfinished requests, two runs | Calls without any request |
|---|---|---|
| Once, as now | 36 and 36 | 42 |
| Twice | 30 and 30 | 38 |
| Four times | 8 and 16 | 38 |

**It is open.** The last row passes the test, but a client then takes as much memory by sending no request at all. Honest uploads on slow lines would lose three quarters of their room for nothing, so we removed it.
A real fix needs a term for the slack in the cap, and so a higher default cap.

**Test.** The expected failure `unfinished_requests_take_no_more_resident_memory_than_their_room`.
