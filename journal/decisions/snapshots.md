# When to take snapshots, and how to fetch one

**Problem.** A snapshot of 2 million accounts and their recent ids is 116 MB. All validators writing one at once would slow
every quorum. But if each takes its own, a download has one source, whose serving budget among 49 is about 4 MB/s.

**Choice.** Four groups take turns by block time. On 49 validators sharing one saturated 32-core machine at 20,000 transfers/s
(commit 2230d5f, one run), all 12 of a group took the same height, in both turns that finished. One validator's mean wait for a sync was 4.6 to 6.1 ms
in each 5 s before the first snapshot, and 3.8 to 5.5 ms while groups wrote. That machine was too busy to show an effect on
p99 of less than some tens of milliseconds.

**The period.** On 7 validators with `wan5.toml` at 20,000 transfers/s, beside other work:

| Period | Blocks replayed | From start to the end of the replay |
|---|---|---|
| 60 s | 9,327, about 47 s of load | 3.3 s |
| 40 s | 1,948 | 0.75 s |

These are single restarts at different points of the period. At the first row's speed, the longest replay with 40 s takes about
3.5 s, which misses the aim of 2 s. A profile showed mostly the ledger's hashing and page faults. A shorter period costs
disk writes in proportion. The keys are most of a snapshot and rarely change, so sharing them between files would pay for
it; that was not built. Far above 20,000 transfers/s, the replay grows with the rate.

**The download**, on the same 7, from an empty disk:

| Asks open at one source | Download | Back to voting | Peak memory |
|---|---|---|---|
| 6 | 44.9 s | 53.5 s | 357 MB |
| 4 to 24, rising with each prompt piece | 6.4 s | 11.5 s | 366 MB |

A fixed 24 was tried between the two. It never finished the test with a slow link, because expired asks were repeated and
piled up at the source. A first version kept the checked pieces as a second ledger, and peaked at 541 MB in a run where the
replay overtook the download.

**Gaps.** The first design dropped a validator's history when it jumped to a snapshot. A rolling upgrade with a few minutes'
outage each would then have erased all old receipts from the network. The log keeps what it has and records a gap, which
is [filled later](mending-history.md).
