# The closing check of 0.8.0

A model that wrote none of the code listed the promises afresh, and ran an extended copy of [the checker](the-checker-learns-version-4.md). It was cut off before it had explained its last runs.
**So the explanations below are a developer's, from the logs, and nobody else has checked them.**

## The promises

At commit 5fc29646, the manual had dropped none of the 233 promises of release 0.7.0, and no numbered row of [the promises](../../docs/reference/promises.md) was weaker. The guides stated about twenty more weakly.
Most have their old words again, with the shortfall as a known issue, as the tester confirmed.

These keep narrower words, since the old ones allowed harm. The changelog has a step for each.

| Limit | What the old behaviour allowed |
|---|---|
| The adapter refuses some old receipts. | A receipt showed other callers' lines. |
| An old retry needs `--checked-unpaid`. | It could pay twice. |
| Nobody can join a deal that was open at a loss. | A cancelled deal could settle. |
| `/v1/tags` has a limit. | Another member could hang the adapter. |
| A message that is dated before the adapter's index is not paid. | It could pay twice. |

In some cases the system gives less than 0.7.0 on promises 4, S3, O1, O3, O4, O7 and R7. [Known issues](../../docs/reference/known-issues.md) lists them.

## The record

Five runs on commit 61c7938e shared one machine, whose load average passed 250. Later commits changed only the drafting of a twice-interrupted loss and the report of `bench`.
The faults included kills, pauses, cuts, bad disks, changes of keys and members, and recoveries with and without loss.

| Run | Answers | Failed checks |
|---|---|---|
| `panel`, 7 validators, a liar and wrong clocks | 43,892 | 2 |
| `pbft`, upgraded from 0.7.0 | 40,554 | 2 |
| `hotstuff`, with power cuts and an archive | 32,718 | None |
| `raft`, 5 validators, with power cuts | 37,431 | None |
| Switches between protocols, with pruning | 27,811 | 3 |

No check found a fork or a double payment. These seven failed, once each.

| Check | What the logs show |
|---|---|
| A fence's raise was not on the chain. | It settled in block 634, just as all validators were killed for an accepted loss. The checker's copy of the undone blocks seems to end one or two blocks earlier. |
| An observer neither halted nor served within 25 s. | It had halted, and was still catching up on an empty disk. |
| A machine, probably an observer, lacked block 6828. | The call timed out, and the chain ended at block 6827. |
| Block 1 could not be read in a stall. | That is [a known issue](../bugs/no-old-reads-in-a-stall-of-new-machines.md). |
| A newcomer stopped with exit status 1, and its log was not all JSON. | These are two checks. A second process had been started with a key that the first still held. |
| Nothing was paid for 25 s. | Two of five validators were paused, just after a switch from `raft` to `hotstuff` had been ordered. `hotstuff` tolerates one. |

Seven full runs on slightly earlier commits, under all four protocols, failed only the check of that known issue, once.

## What no record checked

The five runs did not check promises P11, P12, R4, R7, O6, O9, O10 and O11. Earlier runs checked R7, O9, O11, O10, and parts of P11 and O6.
No record covered torn writes, 49 validators, PKCS#11, or the limits on rates and memory. A check need not cover all of its promise. The extensions to the checker are not in this repository.
