# A standby took the payee's silence for agreement

**Found by** a model that tried the adapter's fixes on real processes.

**How it shows.** A standby gets today's file of 2,000 transfers, which equals yesterday's but for its date. It says `ACSC` of about 580 and pays none.

**Cause.** The payee's adapter serves requests for copies in turn. The standby gave each five seconds, and took a timeout for the answer that there is no copy.

**Fix.** A request waits as long as the other adapter answers any within five seconds. Silence gives `PDNG` if the date is in the group header. An adapter that cannot hand its copy over no longer reports success.

**Test.** `a_standby_does_not_take_the_payees_silence_for_agreement` failed before the fix. On real processes, the file of 2,000 now gets only `PDNG`, in 7 s.

**Cost.** At a standby, a true repeat of such a message gets `PDNG` until the two adapters can reach each other. [A mark in the submission's id](a-line-did-not-show-its-group-header.md) has since ended that, but for the payments of 0.7.0.
