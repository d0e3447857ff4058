# Late helpers

## The problem

[Sharing work between cores](using-the-cores.md) had been tuned at real-time priority on one machine. On separate virtual machines of 8 cores,
the night collapsed with half of the processors idle. The host took 2 to 4 cores from some of those machines, and a core that had gone idle was slow to wake.

- The `checker` and `hasher` threads were queued for 1 to 3 s in each second. Where cores were stolen, a block waited 120 to 280 ms for an executor that used half a core.
- A signature took 12 to 14 microseconds, against a roofline of about 4.
- Every validator unpacked from its log what it had just written.
- Proved balances kept the ledger's lock for up to 0.6 s in each second at the busy members, and execution needs that lock for another 0.35.

## The design

**No stage waits for a helper.** A fork and join ends when its slowest thread does, and a block had about five of them. So the executor is one
thread again, and checks are not cut into parts. The three verifiers already take whole jobs side by side. Only a start still forks and joins.

One thread limits an intake, so it keeps one helper for when full batches queue. The helper checks the second of two whole batches while
the intake handles the first. If it is not done by then, the intake checks that batch itself, and makes no use of the helper for the next eight.
We did not halve each batch, since the helper starts later and would nearly always be late.

**Checks are larger.** Below 384 points, the signature library builds a table of 5 KB for each point, so the parts of 200 signatures had been about the worst size.
These are from `examples/checks.rs`, with 20 keys. A verifier's job now starts early at 96 KiB in place of 64, and an urgent one is no longer split.

| Signatures | 55 | 110 | 220 | 330 | 440 | 880 |
|---|---|---|---|---|---|---|
| Microseconds for each | 7.2 | 5.9 | 4.5 | 5.2 | 3.1 | 2.9 |

**The last two seconds of blocks stay in memory**, with their trees. The scrubber and the mender still read the disk, so that they find its damage.

## On separate machines

These are medians of 49 validators under the night, one run of 10 s each. The builds differ in other changes too, and the run before had collapsed, so the table shows more than this work's gain.

| | Before | After |
|---|---|---|
| Transfers a second | 83,260 | 103,397 |
| Cores of a validator | 3.11 | 2.18 |
| Microseconds of `verifier` and `checker` for each transfer | 14.4 | 5.4 |
| Microseconds of `executor` and `hasher` | 5.8 | 3.7 |
| A check, mean in ms | 5.3 | 2.8 |
| An execution: mean; p99 | 19; 145 | 8.5; 36 |
| Its mean on each machine with over 2 cores stolen | 68, 86, 129, 135, 232 | 15, 19, 27, **384** |

**One machine still fell behind.** It had 3.4 cores stolen, lost datagrams, took 40 ms for a sync, and fetched 3,400 batches a second. We did not trace which of those came first.

## What each change gained

These are from a Zen 5 machine with a load of 45 to 140 from compilers, without link-time optimisation. Equal runs differ by about 15%, and waits by far more.
The figures are microseconds of processor time for each transfer. *The night* is one validator at 50,000 writes and 20,000 reads a second.

| Change | Measure | Before | After |
|---|---|---|---|
| One thread executes | `executor` and `hasher`, the night | 3.8, 4.0, 4.1 | 3.3, 3.5, 3.6 |
| Checks are not cut | `intake` and `checker`, the night | 9.6, 9.9, 9.5 | 8.1, 9.3, 9.2 |
| | The same at 200,000 plain transfers a second | 7.6, 6.8 | 4.9, 5.0 |
| | Receipts a second there | 184,948, 193,238 | 197,689, 191,186 |
| Blocks from memory | `reads`, the night, which includes serving `bench`'s replay | 3.9, 4.1, 3.9 | 2.9, 3.0, 2.5 |
| The cache of outcomes is filled without decoding | The same | 2.9, 3.0, 2.5 | 2.2, 2.6, 2.6 |
| Quicker packing | `log`, the night | 2.9, 3.3, 3.4 | 2.7, 2.7, 2.6 |
| A proof hashes in the lanes, and proofs share the work on a page | One proved balance at night, 28 blocks behind the newest executed | 169, 162 | 27 |
| A hold's record is written without a call for each field | An accept, in plain lines: alone; in lists of 100 | 2.08; 3.17 | 2.01; 3.19 |

The proof's figure is the best case, since no block was executed between the reads. The last row is within the noise. The larger jobs and the helper were not timed by themselves.

### Packing

Signatures cannot be packed, and level 1 of Zstandard spent its time on them. These are 4 MB of real batches, in parts of 64 KiB, one run each.

| | The night: ratio; MB/s | The reference load |
|---|---|---|
| Level 1 | 1.220; 234 | 1.294; 176 |
| Level −1 | 1.214; 385 | 1.287; 415 |
| **Level −3** | 1.203; 608 | 1.281; 557 |
| Level −7 | 1.152; 657 | 1.209; 615 |
| LZ4 | 1.166; 748 | 1.221; 779 |

At level −3, about 0.3 microseconds save 35 bytes of each transfer for good. The wire uses it too. What shrinks by a third, such as a payment file, is packed again at level 1.

## Against 0.6.0

These runs compare 234868e with dc14dfe8, in turn, on one machine with 32 cores that ran nothing else. The networks had 2 million accounts, and their
data folders were in memory. No answer was wrong. The host was busiest during the first pair. The first line was made like this:

    TMPDIR=/dev/shm VALIDATORS=4 RATE=70000 SECONDS_EACH=6 scripts/measure.sh no-delay

| Load | Figure | 0.6.0 | Version 3 |
|---|---|---|---|
| 4 validators, 70,000/s for 6 s | Receipts a second | 70,578, 70,134, 69,955 | 70,044, 70,034, 69,733 |
| | p99 in ms | 382, 206, 126 | 273, 144, 122 |
| | Cores of one validator | 4.22, 4.18, 3.53 | 4.35, 4.05, 3.75 |
| 4 offered 200,000/s for 5 s, after 3 s of warm-up | Receipts a second | 84,337, 90,025, 91,357 | 114,633, 120,041, 129,963 |
| | Median in ms. The p99 is past the timeout of 10 s in all runs. | 6,767, 6,390, 6,537 | 4,997, 4,686, 4,211 |
| | Refused | 221,325, 195,972, 212,102 | 269,537, 217,755, 150,361 |
| | Unanswered at the timeout | 2, 0, 0 | **99, 59, 31** |
| 4 at 1,000/s for 6 s | Receipts a second | 988, 997, 979 | 1,006, 1,009, 1,006 |
| | p99 in ms | 9, 9, 9 | **24, 23, 23** |
| | Cores of one validator | 0.99, 0.95, 0.95 | 0.31, 0.31, 0.31 |
| | MB resident | 208, 206, 205 | **325, 322, 333** |
| 49 on `wan5.toml`, 4,000/s for 10 s | Receipts a second | 3,982, 3,983, 4,015 | 3,994, 3,996, 3,977 |
| | p99 in ms | 252, 246, 242 | 243, 235, 248 |
| The same at 2,000/s for 19 s, through three protocols | Receipts a second | 1,997, 1,979, 1,998 | 1,998, 1,984, 1,990 |
| | p99 in ms | 351, 377, 359 | 356, 355, 348 |
| The ledger alone, thousands a second | The reference load | 642, 715, 656 | 763, 760, 758 |
| | 100 to a submission | 2,738, 2,682, 2,698 | 2,728, 2,603, 2,686 |

The ledger's example uses the clock in 0.6.0 and processor time now. At 1,000/s the pace's floor trades 14 ms for two thirds of the processor time, and
still just misses the target of 0.3 cores. The unanswered submissions and the further 100 MB were not traced.

These are multiples of a plain line, from three copies of `speed 2000000 1000 operations` that ran side by side on that machine. The target is 2.

| | One or two to a submission | 100 to a submission |
|---|---|---|
| A hold | 1.45, 1.45, 1.46 | 1.41, 1.42, 1.45 |
| A linked line | 1.04, 1.07, 1.08 | 1.09, 1.11, 1.13 |
| An accept, and forgetting the hold | 1.94, 1.95, 1.94 | **2.86, 2.90, 2.91** |
| A hold that expires, together with its release, in the one copy that got so far | 2.86 for the two | |

**Accepts in lists miss the target.** Their profile is flat but for hashing, which the state's format fixes.

### The same after the later mends

These are three alternating runs of 0.6.0 and 3f666c55, by the same method. No answer was wrong.

| Case | | 0.6.0 | 3f666c55 |
|---|---|---|---|
| 49 at 4,000/s | p99 in ms | 259, 298, 270 | 261, 332, 250 |
| 49 at 2,000/s, switching | p99 in ms | 364, 376, 350 | 369, 378, 369 |
| 4 at 70,000/s | p99 in ms | 370, 392, 251 | 121, 125, 91 |
| 4 offered 200,000/s | Thousands of receipts a second | 82, 101, 87 | 103, 108, 107 |
| | Unanswered | 0, 0, 1 | **100, 55, 66** |

The switching case was meant to cover all four protocols, but its load ended just before the switch to `raft`. So one longer run of 3f666c55 went from `panel` through `pbft`,
`hotstuff` and `raft` and back, among 49 validators at 2,000/s. All 63,992 transfers settled and were checked, and the longest wait was 438 ms.

## What failed

- **Keeping freed memory.** We had blamed the kernel's clearing of pages on the allocator, which gives memory back. With that switched off, the clearing took 1,285 samples
  in place of 924, and 95 MB more stayed resident. So it is probably the growth of the first minute, and the checks' large tables are merely the first to touch new pages.
- **Fewer batches in congestion** (d183e72c). Four overloaded validators on one core make three to five times as many batches as under 0.6.0, and sync twice as often. That is the rise in
  intake and consensus that [was left untraced](overload-fed-itself.md). One batch for each proposal cut 389 batches to between 193 and 243. But liars and stalls cause congestion too,
  and four simulated fault tests failed, so it was taken back.
- **The same only while most machines are starved** (42d26aed). All simulated tests passed, but it made 237 and 308 batches and no clear gain, so it was taken back too.
  Those two runs took 15.2 and 19.4 microseconds for each transfer at each validator, and 0.6.0 took 17.9 and 15.6 between them. Earlier it had taken 13.4 and 16.1, so one starved core may still favour 0.6.0.

## What it costs

- A block of 6,000 transfers takes 6.6 ms on one thread, and took 3.9 on four idle cores. A validator that catches up executes at most about 2.5 times the night's rate on those machines.
- Recent blocks take up to 64 MiB. The pages kept for proofs take up to 3.5 MB for each table.
- A client's read no longer finds damage to the newest blocks on disk.
