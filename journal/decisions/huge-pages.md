# Huge pages

**Result: taken back.** Ordinary pages ended the stall in the first seconds of load, which had broken two drills, and saved about 50 MB.
But they made killing and restarting 49 validators take 3.8 s, not 1.5, and `full/panel-crashes` and `full/pbft-crashes`, which had
passed, then broke their limits ([the ninth check](../checks/the-ninth-check.md)). So validators take huge pages, as in 0.5.0. The figures of
the ninth check and the last ones in [runs of 0.5](../measurements/runs-of-0-5.md) are of builds with ordinary pages, which were never released.

**Problem.** In `full/panel-leader` and `full/switches`, the first panel "did not prepare in time" within a second of the first
transfers. [The eighth check](../checks/the-eighth-check.md) did not trace it. A profile of those two seconds gave 34% of the machine to
`init_pages_in_batches`, the kernel's clearing of new pages, on every thread. The allocator asks for huge pages, so a thread that
first touches a byte waits for 2 MB. In a virtual machine the host may have to supply those pages too.

**Trial.** 49 validators on one machine of 32 cores, 20,000 transfers/s for 7 s from the moment that all vote. One build, with the
allocator's own setting. Times are in ms.

| Run | Huge pages | p99 | Longest | Longest gap | The first panel | Most resident |
|---|---|---|---|---|---|---|
| 1, with a profile, 10 s | Yes | 1,559 | 2,110 | 735 | Stalled | |
| 2 | No | 396 | 516 | 186 | | 235 MB |
| 3 | Yes | 1,338 | 1,772 | 793 | Stalled | 284 MB |
| 4, with a profile | No | 397 | 494 | 167 | | 236 MB |

The executor's share of the busy time stayed at 10%. One of about 20 later starts without huge pages still stalled its first panel, beside
other work; that was not traced.

**Not built.** Touching the heap before voting would cost every restart that time, and would not help a later burst.

**Wrong guess.** The stall had been put down to cold connections and a first leader in a poor place.

**Cost.** The ledger's tables lose their huge pages too. `examples/speed.rs` of the ledger, one run each, side by side on a busy machine:

| | Huge pages | Ordinary |
|---|---|---|
| Transfers a second on one core, at the reference load | 463,000 | 441,000 |
| The same, 100 to a signature | 1,866,000 | 1,442,000 |
| Founding 2 million accounts | 73 ms | 185 ms |
