# An adapter's processor time grew

**Found by** the model that [fixed restores under a running adapter](a-restore-under-a-running-adapter.md), when it timed its changes.

**Cause.** The fixes had made the look-up of a new key four queries in place of one. Each query also looks at the database's two files, to notice a restore.

**Fix.** One query now shows that none of the three tables has the key.

| Adapter | Processor time for a payment, in three alternating runs |
|---|---|
| 0.7.0 | 104, 119 and 137 µs |
| Before | 164, 181 and 176 µs |
| After | 144, 160 and 161 µs |

Each run made 27,000 payments over 900 connections, on a machine of 32 cores with a load of about 220. No test shows this gain.

**What is left.** A profile without the kernel's share had no function above 6%, so there was no further single cause to remove. `scripts/known-issues/open/adapter_takes_more_processor_time_than_0_7.py` shows the rest, which was 25 to 36% in three runs.

**The rate.** `adapter_speed --rate 20000 --seconds 10` ran three times after the fix, at a load of 40 to 70. Two runs kept up, with a p99 of 170 and 646 ms. The third ended when a payment got 503, since the adapter's client had refused a read as `busy`.
At a load of about 220, most runs at 5,000 a second ended without a result, before the fix and after it. The one whose output was kept had the same `busy`. The read is probably that of a new payer's account. That was not traced, nor compared with 0.7.0, which cannot run the benchmark's network.

**Release 0.9.0.** The same script, with 0.8.0 in the place of 0.7.0, ran three times on four cores of a machine with a load near 60. A payment took 93, 95 and 93 µs, against 82, 88 and 80 in 0.8.0. So the entry still holds.
