# Behind a slow line, nothing was archived or read

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** At 3 Mbit/s an archiver sent the same three objects for ever. At 8 Mbit/s an audit called a sound archive unreachable.

**Cause.** The library gave each request 30 s in all, and several requests shared the line. An observer gave each range 30 s too.

**Fix.** Downloads, and an observer that waits for them, give up only after 30 s of silence. The library's timer for silence also runs while it sends, so an upload instead gets the time that its share of 1 Mbit/s needs.

**Test.** `a_bucket_may_take_over_half_a_minute_for_an_answer_that_keeps_coming` failed before the fix. Only the tester's script covers uploads, and nothing covers the observer's wait.

**Cost.** A store that hangs during a large upload is reported after about three minutes.
