# A payee relabelled its payer's debit

A model that tested release 0.7.0 on real processes found this. A payee accepted one order under the UETR and the `EndToEndId` of another,
which it had rejected. The payer's statement showed a debit for the rejected order.

## The cause

A debit was labelled by the line that accepts, which the payee writes. The ledger does not compare those labels with the hold's.

## The fix

The adapter's feeds and statements, in JSON and in ISO 20022, take the labels of an answer from the line that has placed the hold. A
statement reads back before its period for holds that the index lacks. A payer's entry whose hold cannot be found has no labels.

## The test

`adapter::iso_mentions::a_payee_cannot_relabel_its_payers_debit` in the `paying` tests shows it. It was seen to fail with the program of
0.7.0 in the place of the new one.

## What it costs, and what is left

Each answer costs a look-up.

The command and the libraries show lines as the chain has them. So from [version 4](../decisions/what-version-4-must-change.md) on, an open hold keeps 64-bit hashes of its reference and tag, and the ledger refuses
an answer with other ones. Blank ones pass, since a hold can outlive its block. Looking up the placing line instead would have made a statement depend on pruning.
`an_answer_has_its_holds_reference_and_tag_or_none` shows both versions. It costs up to two hashes for each hold and each answer, and a payee can no longer write a note of its own there.
