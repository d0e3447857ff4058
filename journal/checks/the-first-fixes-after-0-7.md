# Checking the first fixes after 0.7.0

Every tester was a model that had written none of the code, and used release builds as separate processes on one crowded machine.

## Release 0.7.0 itself

| Part | New bugs | What held |
|---|---|---|
| A record against the promises | 2 | 186,487 answers in 16 runs with faults, under all four protocols and among up to 19 validators. It touched 213 of 233 promises, many of them by one clause. |
| Clients and connectors | 8 | 10,119 operations over TLS, with 11 losses |
| Operators' tools | 10, of which two let one liar spoil a recovery | About 14,400 payments in 13 runs |

## The fixes

| Group | Bugs found | Of those, new since 0.7.0 |
|---|---|---|
| Recoveries, clocks and the exit from `raft` | 4 | 3 |
| Later fixes of recovery and the engine | 7 | 4 |
| The adapter and ISO 20022 | 16 | 9 |
| Paying, TLS and devices | 9 | 4 |
| Reads | 6 | 5 |
| The archive | 5 | 4 |
| The mends of the adapter's and payers' finds | 7 | 6 |
| The last mends of the adapter, the archive and reads | 3 | 2 |

Every group of fixes brought new bugs, and the adapter's ISO 20022 rules did so in each round. Two fixes were undone for that reason:
[sending an undone instant payment again](../bugs/an-undone-accept-used-up-its-key.md), and [barring a changed PIN](../bugs/a-changed-pin-was-offered-again.md).
The testers only read, and did not try, the fixes for witnesses, old machines, false index entries, the archive's read-back and most of mending.
Five recorded runs on the fixed code covered all four protocols and 12 losses. They showed no fork, wrong balance or missing row, but did show oversized receipts and a `kept_height` that was too low.

## The scripts

Of the 150 scripts that showed the known bugs of 0.7.0, 142 passed on a08cdf7f, each in one run. Six of the others wait for a new ledger or wire version,
and one is the undone instant payment. The last has its own copy of a guide's old example, and so cannot see that the guide was mended.

One newer script, for a restart after a recovery under wrong clocks, no longer gets through its set-up. It waits for `status` to succeed while the clocks differ by a day,
which `status` now reports as a stall.

## Not done

Nobody ran the large drills, 49 validators, power cuts or the suite on two cores. Many of the [known issues](../../docs/reference/known-issues.md) have no test.
