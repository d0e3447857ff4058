# An answer to another message accepted a hold

A model that tested release 0.7.0 on real processes found this. A payee confirmed one bank's cover payment, and that accepted another bank's
pacs.008 with the same UETR.

## The cause

An answer's payer and kind of message were ignored.

## The fix

An answer that names another kind than pacs.008 is refused. `iso/agreement.rs` compares a line, and its message where the adapter has that,
with everything that the request names.

## The test

`adapter::iso_mentions::an_answer_ends_only_the_hold_that_it_names` in the `paying` tests shows it. It was seen to fail with the program of
0.7.0 in the place of the new one.

## What it costs, and what is left

An answer whose `InstgAgt` or `InstdAgt` is not the hold's bank no longer accepts it.

## A namesake in another currency

A model that tried this fix on real processes found a gap. An answer by `TxId` was compared only with holds between the same two accounts. So it accepted a payment in euros, although it meant one in dollars with that `TxId` and a UETR.
The comparison now covers all accounts that the two banks have or have had. `an_answer_by_transaction_id_accepts_nothing_if_a_payment_in_another_currency_fits_too` fails with the program from before.
