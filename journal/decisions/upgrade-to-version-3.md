# The upgrade to version 3, and the import of old names

## The problem

Version 3 rewrites the ledger's state and rules, yet chains of releases 0.3.0 to 0.6.0 must replay to the same roots. The live
ledger already had branches for version 1, version 2 and the revised rules of 0.6.0, and a third set would have touched every file.

Those releases had also left names out of the ledger: version 1 forgot them after a week, and further payers' names were never
written before 0.6.0. Validators kept them in side files, fetched each other's copies, and withheld their votes from batches that
they doubted. So a vote rested on private files. That caused five of the README's known issues, three with wrong answers and two with stalls.

## Two ledgers

`legacy` is a copy of the old ledger, less its reads and proofs. Both ledgers implement `Application`, and `AnyLedger` in `replica`
is the only place that knows both. The copy repeats the column, the register and the book. Sharing them would have saved about
800 lines, but any later speed work on them could then change an old root.

| How the old epoch ends | Why not, or why |
|---|---|
| A validator's `upgrade` submission, as from version 1 to 2 | Other submissions would be ordered beside it under the old rules, so the doubts would have to stay. A recovery to an old base would bring the old rules back. |
| A mark in every new proposal (chosen) | The first marked proposal includes nothing and ends the epoch. Decisions are marked too, so a recovery in an old epoch is the upgrade. Unmarked proposals still execute as they did, and get no fresh vote. |

The upgrade block has the root of the **new** state. With the old root there, an idle network would have served old account proofs
until its next block, and every client would have had to check both forms. The cost is that the new state is built before the block is
final, beside the old one, and again for each rival proposal.

## The import

| Option | Why not, or why |
|---|---|
| Derive the list from blocks only, with a waiver for gaps | It loses the names that survive only in side files, and those would pay again. |
| Always a motion | It stops named payments on every upgraded network until 33 members have acted. |
| Validators vouch if they have read every block, and otherwise a motion (chosen) | A list from certified blocks is the same everywhere, so 17 equal words prove it. A quorum would add no safety, and would need 33 validators with the whole history. |

The list is a chain of pieces and not a Merkle tree, so the state keeps one hash and a piece needs no path. Pieces therefore go in one at a
time, 2,048 names to a block.

Pruning waits only until the validator's own list is saved, and not until the import ends. Otherwise a network that uses no names, and so
never notices the refusal, would fill its disks.

What remains: a pruned network needs the motion even if it began under 0.6.0, since no header shows which release made a block. An
imported name has no results, so those of a forgotten name of version 1 are gone once its block is pruned.

## Measurements

Networks of release 0.6.0 were killed under load and started with a debug build, on four shared cores. Each was run once.

| Network | From voting to the upgrade block | From there to the import's end |
|---|---|---|
| 4 validators under `hotstuff`, 2,000,000 accounts | 1.7 s | 0.1 s |
| 49 validators under `panel`, 10,000 accounts | 0.9 s | 0.4 s |

Each had one change of view on the way, and an empty list.

The side files, verdicts and doubts took 1,770 lines. The import takes 788, with its command. `legacy` adds 3,561, which are frozen.

## What failed

- Validators first called themselves ready in the old epoch. A client that signed at that moment got `expired`. Readiness now waits for the upgrade block.
- Two samples meant to hold an unfinished job held a finished one, since the old command outran the script. The script now runs it in short turns.
- Version 3's larger blocks moved the log's segments in a mending test, which showed an old fault. Of two holes close together, the later
  could be filled first by a long commit, and the earlier one's commit then had to be longer still. A peer now fills the earlier one first.
- A validator with a hole in its log could stand still for good if its peers pruned just after it had gathered their proposals. It declined
  their snapshot because it held that proposal, though it could execute nothing. It now takes the snapshot.
