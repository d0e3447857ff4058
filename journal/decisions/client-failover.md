# Failing over quickly without making overload worse

**Problem.** A frozen validator and an overloaded network look the same to one submission: no answer. The first calls
for a copy to another validator within a few hundred milliseconds; under the second, copies double the load.

**Options**, weighed on paper.

1. A fixed timeout, then another validator. Any slowdown past the timeout copies every submission.
2. HTTP/2 pings with a short deadline. They find a frozen process, but not a liar that answers pings and drops
   submissions, and a busy machine that misses one loses a whole stream.
3. Send a rationed number of copies, and let them show who is at fault. A copy that overtakes the original marks that
   validator, and only then are its other submissions copied freely. Under overload the original still wins.

**Choice.** The third; [pulses](pulses.md) were added to it later. On 10 validators with `wan5.toml`, 5,000 transfers/s all sent to one of them, and a normal wait of
186 ms (one run each):

| That validator is | Slowest transfer | Unanswered |
|---|---|---|
| frozen (`SIGSTOP`) | 719 ms | 0 |
| killed | 451 ms | 0 |

A kill that came seconds after thawing the same validator gave 1,372 ms, with receipts already arriving in bursts before the
kill. The machine was shared, and the cause is not known.

**What failed.** Rationing was not enough when the client itself was the bottleneck. On two threads, offered 350,000
submissions/s, it fell to 2,400 receipts/s and left 1.75 million unanswered. The likely path: with its own answers unread, every
validator looks slow, and copies then go freely. With 131,072 allowed in flight the same run gave 110,000/s and none
unanswered. The limit is 200,000, so that 300,000/s fits at a wait of 650 ms; that gave 64,000/s and none unanswered, on a
machine with twice the load.

**Cost.** A task, a timer and a few allocations for each submission: with `bench`'s own bookkeeping, 10 µs of processor time
on one thread and 17 µs on thirteen, where one process carried 301,000/s to four validators at a p99 of 73 ms. The profile is
flat, led by the allocator and the Merkle path. One table for each stream, with no tasks, would be cheaper and much harder to
read. Each true refusal costs the network 17 copies.

**Frozen stand-ins.** With every third of 49 validators frozen under HotStuff, transfers sent to them waited 6 to 10.8 s
while the chain was healthy. The 33 that remained had become slower, so the frozen ones had the best recorded waits, and a
copy went through all 16 before it reached a live one. Five rounds of copies take about 6 s, which is when the first
arrived. A validator that has answered nothing for a normal wait is now asked after those that have.

## The backlog after a long outage

`small/pruning`, seed 323232508, puts 4 validators and the client at 20,000 transfers/s on 4 cores. An outage of 20 s leaves
200,000 submissions in the client, and none may wait over 10 s once a quorum is well. One run of each:

| Client | `progress` | Longest wait | |
|---|---|---|---|
| f109f6f | **237,520 broken** | | No receipt for 6 s. Inferred: requests that had timed out left the retry allowance 30 s in debt. |
| 42a1c4f bounds that debt | **170,613 broken** | 14.7 s | Longest gap 538 ms |
| ea00012: new submissions wait while old ones are refused tokens, and a receipt earns two | **26,043 broken** | 11.4 s | 530,000 receipts came in the 14 s that the 200,000 old ones took |
| Places in a backlog | Kept | 7.5 s | Longest gap 321 ms. On 4 cores of a larger machine, unlike the others. |

**Cause**, from the code and not from a trace. Tokens limit how often submissions try, and not who gets in. With two for
each receipt, half of the attempts get `busy` whatever their age, and an old loser then sleeps for up to 1 s. Among 200,000,
some lose ten times running.

**Choice.** A fair semaphore lets no more try than the network can take, so few get `busy`. A fixed number of places would cap
the rate at 25,000 for each round trip, and a queue under a higher load would never end, so the number follows the waits. A
limit by age was rejected on paper: one stuck submission would hold up all the others.

**Limit.** In order, a submission can have 300,000 ahead of it: those in flight, and 5 s of those that wait to be admitted.
Ten seconds therefore need 30,000 a second. The run that passed cleared about 45,000.

**Cost.** What is submitted just after an outage now waits for the backlog, and a drill's p99 counts only such transfers.
`full/crashes`, seed 920739308, one run of each:

| Build | p99 | Longest from submission to receipt, outage included: `kill-too-many`; `kill-all` | Slowest return |
|---|---|---|---|
| 0.2.0 | 2,344 ms | 9.7 s; 8.1 s | 7.0 s |
| 42a1c4f | 4,071 ms | | 6.9 s |
| Places | 3,585 ms | 8.5 s; 7.5 s | 7.6 s |

The first and the last both cleared the backlog of `kill-too-many` in about 6 s. On another seed 0.2.0 had a p99 of 1,344 ms.
