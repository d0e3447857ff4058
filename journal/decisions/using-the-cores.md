# Making one validator use its cores

The sharing of checks and of blocks between threads was [later taken back](late-helpers.md).

## The problem

A validator of 8 cores must check, execute, log and index 100,000 submissions a second with tags and holds, or 250,000 plain
transfers, and add only a few milliseconds to the wait. One thread checked all of a member's signatures, and took the ledger's lock
for each submission. One thread did all of a block's decoding and hashing. Six threads each decoded every submission in full.

**How we measured.** All figures are from a Zen 5 machine with 32 virtual cores and a load of 70 to 120 from other builds. The builds
are optimised, without link-time optimisation across crates. Processor times vary by about 20% from run to run. Times by the clock
are from short runs at real-time priority on four cores, since no core was idle otherwise. Nothing ran on eight idle cores.

## The roofline

These are microseconds for each of the night's submissions. The floors are estimates. The other columns are three runs of one
validator on four cores, which took 100,000/s through its own gateway, with a proposal every 10 ms.

| Thread | Floor, and its reason | Before | After |
|---|---|---|---|
| `intake` | 2.0: the curve's arithmetic in a batch of 1,024 with few keys | 5.4, 6.0, 4.7 | 3.1, 4.1, 3.6, and 4.4 to 5.0 on `checker` threads |
| `executor` | 0.4: about 30 BLAKE3 blocks at 8 ns, and 15 overlapped cache misses | 2.7, 2.9, 2.2 | 1.5, 1.7, 1.6, and 1.2 to 1.5 on `hasher` threads |
| `gateway` | 0.3: copies and the kernel | 3.7, 4.2, 2.6 | 2.1, 2.8, 2.4 |
| `log` | 0.2: one copy, a checksum and a sync for each block | 1.3, 1.5, 0.9 | 1.3, 1.7, 1.5 |
| The index of accounts, and serving `bench`'s replay | 0.1: sorting two marks | 1.4, 1.3, 1.0 | 1.0, 1.3, 1.2 |
| Median wait in ms | | 18.9, 19.7, 16.4 | 14.3, 16.8, 15.5 |
| p99 in ms | | 30, 32, 23 | 21, 51, 23 |

The same validator was offered 300,000 plain transfers a second, for 2 s.

| | Before | After |
|---|---|---|
| Receipts a second | 216,574, 193,094, 240,745 | 294,672, 296,785, 296,100 |
| p99 in ms | 1,573, 2,019, 1,712 | 79, 113, 45 |
| Worst run's microseconds: `intake`; `gateway`; `executor`; `log` | 4.1; 2.5; 1.4; 0.8 | 2.4; 1.3; 0.9; 0.8 |

The build before was incremental and the build after was not, which flatters the executor's and the gateway's gains. The ledger's
own figures below compare like with like. The intake is still the limit. It checks a quarter of each batch itself, and about a quarter
of all the time of intake and checkers is not the curve's. Cutting the next batch during the check would be the next step.

## Signatures

The library already merges the signatures of one key, and decompresses each key once in a batch. These are microseconds for each signature.

| Signatures | 1 key | 20 keys | All different |
|---|---|---|---|
| 64 | 4.6 | 3.7 | 5.6 |
| 256 | 2.7 | 3.6 | 5.7 |
| 1,024 | 2.2 | 2.0 | 4.4 |

So a cache of decompressed keys has nothing left to save at night, and we built none. The library's batch check could not use one either.

| Change | Gain by itself |
|---|---|
| Compile `crypto` as one unit | 128 signatures of 20 keys took 3.6 in place of 5.8, against an incremental build. Large batches gain nothing. |
| Cut a check into parts of 16 KiB, and wait for each helper (a2f2cbd6) | **Rejected.** Checks took 10.2 microseconds in place of 6.1, and on busy cores the caller waited for helpers that had not yet woken. |
| Parts of 30 KiB, sorted by key, of which the caller takes all that no helper has begun | A full batch takes 1.05 ms in place of 1.9 with 20 keys, and 1.5 in place of 3.1 to 3.7 with different keys. Half a batch takes 1.0 in place of 1.15. |
| The library's own parallel strategy | Tried in a scratch program. It chooses by past timings, mostly chose one thread on the busy machine, and offers no way to limit it to idle cores. |

**Sharing costs processor time.** In the runs above, intake and checkers together took 1.4 to 1.9 times what the one thread had taken.
A check is therefore cut only as far as other checks leave cores free, and only if it has 60 KiB. `cores = 1` turns it off.

## The intake and the ledger's lock

We meant to take the lock away. A separate table of every account's key would take 0.4 to 1.2 GB at 300 million accounts, and
would repeat the ledger's rules. Trusting the newest executed state would let a lying leader have honest origins charged for junk.
So the lock stays, but is taken once for a batch. If a block is executing, the signatures are checked first.

Most of the old cost was tracing each account back through the uncommitted blocks. The ledger now notes the last height at which a key
or a fence may have changed. Once that is certified, the newest cells give the certified answer, and can be prefetched.

## Execution

These are microseconds of processor time for each submission in `examples/speed.rs`, on one thread, with 2 million accounts. The night
runs until 6.5 million ids and 2.5 million ended holds are remembered. Each row is one pair of runs, side by side.

| Change | Before | After |
|---|---|---|
| Prefetch instructions in place of loads, also in the hash lanes, and no atomic instruction for each id: the night | 1.78 | 1.58 |
| All changes: the night | 2.43 | 1.81 |
| All changes: 20,000 plain transfers a second | 1.50 | 0.88 |
| All changes: 300,000 a second | 1.40 | 1.06 |
| All changes: 100 to a submission | 0.35 | 0.28 |

The rest of the gain has two causes, which we timed only together. Ids and holds share one index with linear probing. The old tables
spent 4% of the ledger's time in rehashing, which read every memo again. And long contents are now hashed in the lanes.

Decoding and the hashes that need no state now happen before the ledger's lock is taken. The entries and the tables are hashed
together when the block closes. A replay skips the entries' tree. These are median milliseconds for a proposal, one run each.

| Threads | 1 | 2 | 4 |
|---|---|---|---|
| 1,250 of the night's submissions, 2 million accounts | 2.1 | 2.1 | 2.3 |
| The same, 100 million accounts | 3.4 | 2.7 | 2.1 |
| 6,000 plain transfers, 2 million accounts | 6.6 | 4.3 | 3.9 |
| The same, 100 million accounts | 7.1 | 4.5 | 5.5 |

**We had expected a factor of two or three.** Waking threads in a virtual machine costs the executor about 0.2 ms a block, and a
submission that another core has decoded took four times as long to admit. It is now prefetched, and the table includes that. So threads pay only for large blocks
or a large state. Blocks of a few hundred transfers use none.

Each submission still allocates its list of lines. That is about 3% of the ledger's time, so we did not add a borrowed form of `Submission`.

### What a hold costs

Two ledgers take turns, so that noise falls on both. The rate is 100,000 lines a second. The accepts' proposals also forget the old holds.

| Times a plain line | One or two to a submission | 100 to a submission |
|---|---|---|
| A hold | 1.59 | 1.78 |
| An accept, and forgetting a hold | **2.12** | **3.26** |
| Their mean | 1.85 | **2.52** |
| A linked line | 1.11 | 1.08 |

The target was 2, and accepts miss it. Holds became cheaper, but plain lines did too. A plain line in a list costs 0.28 microseconds, and
writes one cold cell of 8 bytes. A hold's record of 96 bytes is written three times, each time with its undo record and its leaf's hash,
and enters and leaves a cold index. A smaller record for an ended hold would help, and would change the state's format.

## Glancing in place of decoding

The log, the index, the answers and the engine's watch for new keys need an id, a scope, a weight and two accounts. `Glance` reads those
from the bytes of payments and holds, and decodes anything else. It is a second reader of the format, so the fuzz test compares the two,
and a check refuses a batch unless both agree on where each submission ends.

## Answers

A short inclusion leaves out the submission, and the nodes that it shares with the answer before. A test of 500 neighbours holds it under a
quarter of the bytes. With one allocation for each proof, the gateway took 1.6 to 2.1 microseconds in place of 2.4 to 2.5, in like builds.
Answers that lie far apart in their block share fewer nodes, and save only the submission.

## The log's bytes

These are bytes for each submission, in real proposals of 1,220 of the night's.

| Form | Bytes | Verdict |
|---|---|---|
| Plain | 215 | |
| **Zstandard at level 1 over all of a proposal's batches** | 173 | Chosen. The wire has the same form, so it is written once. It costs about 0.4 microseconds before the sync. |
| At level −1; at level 3 | 174; 168 | Too little difference for a second setting. |
| Signatures, tags and digests set apart, and the rest at level 1 | 165 | Not built. It saves 5%, and needs code that knows the format in both directions. |
| Only what is random, and each key once | 149 | The floor without a table of keys that outlives the frame. Such a table would make one damaged frame spoil others. |

The whole log of one validator took 180 bytes for each of the night's submissions in place of 224, and 110 for a plain transfer under
1,000 keys in place of 154. Four validators at the reference load took 133 to 136 bytes, where 0.6.0 took 156 to 158. Among 49 at 1,500/s,
packing saved a quarter of the long proposals' and executions' bytes. **We estimate 155 bytes for the reference load among 49, and have not measured it.**
About 28 of those are certificates, fingerprints and checkpoints, which [fewer proposals](bytes-for-each-proposal.md) would cut. The goal of 120 is out of reach with them.

## Against 0.6.0

Four validators at 20,000 plain transfers a second took 24.2, 30.4 and 28.9 microseconds each for a transfer. Release 0.6.0, which has
link-time optimisation, took 28.6, 27.4 and 29.2 in the runs between. The difference is within the noise.

## What it costs

A validator of 8 cores has ten more threads, which sleep while blocks are small. `testnet` gives validators that share a machine their
part of its cores, so 49 on 32 cores have none of these. There are two new small crates, and one `unsafe` instruction for each kind of processor,
which prefetches. The one for ARM has not been compiled.
