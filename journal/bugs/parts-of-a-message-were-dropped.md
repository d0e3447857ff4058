# Parts of a message were dropped

A model that tested release 0.7.0 on real processes found this. A return arrived without the reason at its top. A message's own
`SplmtryData`, text beside elements, attributes with a prefix and the `AppHdr` were gone too.

## The cause

The payee got the group header and the form of the transaction that the digest covers, and nothing else.

## The fix

The copy for the payee is now separate from the digest's form, and keeps all of those. It declares the prefixes that attributes and values
use. The `AppHdr` is a further field of the letter, so `message` is still a `Document`.

## The test

`adapter::iso_delivery::the_payee_gets_every_part_of_a_message_and_its_statement_has_the_true_ids` in the `paying` tests shows it. It was
seen to fail with this fix taken out.

## What it costs, and what is left

The digest is unchanged, since 0.7.0 must recognise a repeat and take the delivery. So the chain does not vouch for the added parts,
although only the two banks know the salt that a delivery needs. A payee that runs 0.7.0 still drops them. A message with more than 64 KiB
after its transactions is now refused, where that part used to be dropped.
