# The checker learns version 4

A model that wrote none of the product taught [the checker](../../scripts/checker/README.md) version 4 from the manual, and removed its three excuses.
It read the product's code where the manual points to it for formats, and to settle where its model and the chain differed.

## What ran

Thirteen long runs judged 264,702 answers to clients under all four protocols, through 33 losses, on one crowded machine. Two had 19 validators, two a liar, and three began under 0.7.0.
Ten ran a build from before the last fixes of 0.8.0. None showed a fork, a double payment, a wrong balance or a lost receipt.

One renewed receipt had 61 KB. A validator had caught up on an empty disk during a recovery, and stored 252 blocks as one commit. Twenty further catch-ups did not repeat that. [The likely cause](../bugs/a-wiped-validator-gave-a-receipt-of-61-kb.md) was found later.
P15 does not cover such a block, and [the fix for long commits](../bugs/receipts-swelled-after-a-catch-up.md) gives up on slow peers. So the checker now calls this `SLOW`.

## The short run

It passed about 30 times in a row at load averages of 80 to 480 on 32 cores, and then failed once. The product had gained the `final claim`, which the model did not know. A new rule of the ledger needs the same rule in `model/`.
It took 50 to 60 s at best, up to 182 s beside large drills, and 290 s when it was also held to two cores.

## What the manual left out

These gaps have [since been filled](the-manual-beside-the-promises-of-0-7.md).

- The table of outcomes lacks `lapsed` for a join.
- A second claim binds nobody at a payer that has no first one.
- A payee gets no `refused` row for a line that is `linked_failed`. An adapter's feed has none for others' lines at all.
