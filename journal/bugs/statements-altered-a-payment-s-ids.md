# Statements altered a payment's ids

A model that tested release 0.7.0 on real processes found this. Two long `EndToEndId`s with umlauts appeared in a camt.053 as one and the
same shorter id.

## The cause

A line's reference has 35 bytes, and the id has 35 characters. A statement showed the reference as the id, and the derived tag of a `TxId`
as a UETR.

## The fix

An entry takes its ids from the message in the inbox or the outbox. Without the message, it leaves out a reference that may have been cut.
The line is unchanged, since 0.7.0 compares it.

## The test

`adapter::iso_delivery::the_payee_gets_every_part_of_a_message_and_its_statement_has_the_true_ids` in the `paying` tests shows it. It was
seen to fail with this fix taken out.

## What it costs, and what is left

Each entry costs a look-up. Without the message, nothing tells a derived tag from a UETR, so it is still shown as one.
