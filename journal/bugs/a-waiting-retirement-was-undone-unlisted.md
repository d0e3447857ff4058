# A loss undoes a waiting retirement without listing it

**Found by** a model that tried the last fixes of 0.8.0 on real processes. It is open, and no fix had caused it.

**How it showed.** The blocks were lost within about 3 s of a retirement's receipt, and the recovery's quorum needed the leaver. The leaver had its seat and accounts again, and no line of `recover show` said so.

**Cause.** A waiting retirement feeds only the list of what a loss keeps. If it is dropped from there, nothing reports it, since the lines about members come from handoffs alone.

**Test.** `scripts/known-issues/open/waiting_retirement_is_undone_unlisted.py` is expected to fail. We had no time to try a cure.
