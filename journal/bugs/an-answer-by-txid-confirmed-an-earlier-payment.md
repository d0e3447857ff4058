# An answer by TxId confirmed an earlier payment

A model that tested release 0.7.0 on real processes found this. A payer used a `TxId` first without a UETR and then with one. The payee
accepted the second by its `TxId` and was told `ACSC`, while that payment expired.

## The cause

The answer found the first payment by its key, and its other ids were ignored.

## The fix

`iso/agreement.rs` compares a line, and its message where the adapter has that, with everything that the request names. A dishonest payer
could make all ids equal, so the inbox also finds holds with a UETR by their `TxId`, and an answer that fits one of those is refused.

## The test

`adapter::iso_mentions::an_answer_by_transaction_id_is_not_taken_for_an_earlier_payments` in the `paying` tests shows it. It was seen to
fail with the program of 0.7.0 in the place of the new one.

## What it costs, and what is left

A pacs.008 with both ids adds an entry to one more index of the inbox.
