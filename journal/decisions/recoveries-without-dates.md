# Recoveries without dates

## The problem

In 0.6.0 a decision had a rank, which was four things in one integer: its order among recoveries, its date, a flag that it had a date, and its
stretch of account numbers. The date also told the ledger which ids were signed for the chain that was given up. It came from clocks, so each
kind of wrong clock needed a rule: a median, a check against each validator's uptime, a check by each approver, a leap of an hour, and ids that were tied to an era.
Three known issues were left. Two could pay twice, and the third expired a slow payer's payments at a switch.

Two questions hid in the rank. Which chain was a submission meant for? Which of two recoveries stands? Submissions now answer the first by signing their
generation. This entry is about the second.

## Options for the order

| Option | Verdict |
|---|---|
| Keep the date, for order only | A slow clock still makes the dead chain win, and then halts the live one. |
| A counter | Two recoveries with no trace of each other both get 1. Worse, a dead chain with two recoveries beats a live one with one. |
| Name the generations that are superseded | Chosen. The order is partial, but where it gives an answer, a hash proves that answer. |

Where neither chain names the other, only a live quorum can choose. A validator used to halt on the word of 17 peers. That is too few now: one honest
survivor of the dead recovery and 16 liars would halt every validator of the live one. So it takes 33 once the validator's own chain has a recovery of version 3. The cost
is that liars can keep a survivor from halting. It then only stalls, since no quorum signs its generation.

A proved supersession needs only one peer, where two ranked recoveries needed 17.

## Where the names go

They are in an extension of the next epoch's configuration, and the era's id hashes that extension. So a checker can now work out a recovery's era id, which
it had to take on trust before. Whether a handoff is a recovery no longer depends on which certificate comes with it. A decision without loss
writes an empty value there, so rivals on one base still make one block. The list is transitive, and a proposal's memo has room for 120 generations. Any more stay unrelated, which is safe.

## The round

The first guess was that rounds no longer mattered. They do in two places. A validator that has sealed one draft can seal another only in a higher round. A laggard that holds two decisions'
certificates, and neither header, follows the higher. So the round is derived from the decision: above its base's round, above 4,096 for each generation that it comes after,
and with 31 bits of its hash to break ties. Nobody can set it.

Its lowest bit says that the recovery gives up a crash epoch. Seals sign the round, so the tally, the clients and the auditors all ask for 41 seals by one rule.
A check in `recover` alone would have let validators certify at 33. If no trace of the switch to `raft` is left, nobody can know to set the bit.

## Account numbers

A thread saved the number of accounts once a second, and a loss retired 65,536 more. One order now opens that many. So the executor notes the count after each
execution, and the log thread saves it before the write that a seal waits for. Saving the exact count would put two more syncs before the seal of every block that opens an account, so it is rounded up to a multiple of 1,024.

## What it costs

- A recovery without loss now ends payments in flight, approvals and offline orders too. Machines that sign offline need a new checkpoint after each recovery.
- A decision that 0.6.0 kept in the file `epochs` is dropped. It served only to convince a checker whose every key that recovery had undone, and such a checker now needs a checkpoint.
- The code was expected to shrink, and did not. `recover`, the ledger's revised rules, the engine's lineages and the types for decisions, ids and handoffs had 2,343 lines without tests, and now have 2,597.
  Ranks, dates and tied ids went, and look-ups of generations, the checks of a handoff and the rule for `raft` came.
