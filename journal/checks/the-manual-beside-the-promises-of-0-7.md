# The manual beside the promises of 0.7.0

A model that wrote none of the product compared the manual at 672e0c92 with that of release 0.7.0. It read every changed word, the changelog, the known issues, and the remainders and costs in 289 files of `journal/bugs`.
It built and ran nothing, only searched the unchanged pages, and matched most tests by name. Another model then held its points against the journal or the code, and mended the manual.

## What it found

| Finding | Count | What was done |
|---|---|---|
| Promises that were gone | 0 | |
| Promises that were narrower, with no cost or only a part of it in the changelog | 16 | Three were matters of wording. The others are now known issues and costs. |
| Promises that were narrower, with a cost or a step in the changelog | 11 groups | O5 was reworded, and the others are now known issues. |
| Changes without an upgrade step | 8 | Each has a step. |
| Known issues with no test, in whole or in part, and no mark that said so | About 20 | They were marked. |
| Expected failures without a known issue | 0 | |
| Remainders that only the journal had | 14, of which 10 were wrong answers or ways to pay twice | Each became a known issue. |
| Remainders in the journal that later fixes had overtaken | 7 | They now point to those fixes. One was still open in part. |

The README's summary listed several fixed bugs as open, and omitted two ways to pay twice. It said that an upgraded adapter pays nothing until it has read its old keys, which is the opposite of what happens.
The changelog claimed too much for the adapter's keys, a bank's new BIC and the archive.

## The promises

The worst finding was that fixes had taken something from promises 4, S3, O1, O4, O7 and R7 while their words stayed. Those words still stay, and the shortfalls count as bugs.

Three promises were reworded. P15 now covers version 4 too. O12 says that a quorum can also activate a version in a recovery's decision.
O5 still lets nothing that was signed earlier take effect, and adds that a recovery's block restores the orders which its approvers have signed in the decision.
The third matter of wording was in the archive's guide, and stays: a reader names a damaged object only if it needs that object.

Commit 400a57ac later gave O5 and O12 their old words back, and removed the activation in a recovery's decision. A second comparison then found 18 promises that the guides stated more weakly than release 0.7.0 had.
The guides have the old words again, that of the archive too, and name each shortfall as a known issue. The new words stay where the old ones allowed harm: a receipt that showed other callers' lines, a tag with which another member could hang an adapter,
a join of a deal whose cancellation a loss had undone, and a second payment by an old retry or an old message. The changelog has a step for each of those.

## Where the comparison was wrong

It took two changes from the manual's words alone, and said so.

- It said that 0.7.0 paid a message with a future date. That release gave `DT01` too, except in [the last 14 hours](../bugs/tomorrow-s-payment-was-paid-today.md).
- It said that a pacs.028 for a return has changed. By the code, only one whose original has no UETR has, and 0.7.0 read both of its ids from one element.

The three gaps that [the checker's author](the-checker-learns-version-4.md) had named were true by the code, and are filled. Nothing was run for any of this.
