# An enquiry confirmed another payment

A model that tested release 0.7.0 on real processes found this. A bank used a key twice, got `AM05`, and asked about the second message. It
was told `ACSC`, which was the status of the first.

## The cause

A pacs.028 was matched by its key alone.

## The fix

`iso/agreement.rs` compares a line, and its message where the adapter has that, with everything that the request names. If the key's payment
differs, the reply has no status. An enquiry that merely goes to the payer no longer counts as the payee's, since it looks exactly like one
about a payment to that bank, which could pay a cent under the UETR.

## The test

`adapter::iso_mentions::with_three_keys_for_all_an_enquiry_confirms_exactly_the_payments_that_were_made` in the `paying` tests shows it. It
was seen to fail with the program of 0.7.0 in the place of the new one.

## What it costs, and what is left

A payee must name the payer as the guide says. `OrgnlMsgId` is not compared beside a UETR, since a repeat may have a new one.

A pacs.028 that gives a `TxId` beside its UETR gets no status if neither adapter has the message. No rule can cure that. The chain has only a digest of the whole message, so the adapter sees the same whether the enquiry is about the paid message or about a rejected one
with the same UETR and another `TxId`. `ACSC` would be this bug again. The expected failure is `an_enquiry_with_both_ids_gets_its_status_although_no_adapter_has_the_message`.
