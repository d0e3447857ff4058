# A new directory paid a message again

A model that tested release 0.7.0 on real processes found this. A branch sent a pacs.009 without a UETR through its head office's entry. It
then got an entry of its own, and the same bytes were paid again.

## The cause

The key of such a message is its `TxId` with the BIC of the payer's entry, and the directory decides which entry that is.

## The fix

The adapter still pays under today's key, but first looks under every key that the payer may have had: its own BIC, its head office's, and
for a clearing id every BIC that has shared an account with it. `directory.db` remembers those. A line under another key counts only if it
has this message's digest, since a head office may use the same `TxId`. Returns, enquiries, answers and the payee's check use the same keys.

A key that the directory cannot change would be simpler. It was not built, since an adapter of 0.7.0 would then pay the message again after
a step back, and would refuse it as a payee.

## The test

`adapter::iso_delivery::a_transaction_id_pays_once_whatever_entry_its_payer_gets` in the `paying` tests shows it. It was seen to fail with
the program of 0.7.0 in the place of the new one.

## What it costs, and what is left

An adapter that never had the old directory [asks the others](a-new-adapter-did-not-know-the-old-bic.md) for the former BICs.
It also tries the message's digest on the member's lines with the same amount and reference. That takes one more index,
and time for each such line. Neither was timed.

If no adapter knows the BIC and the message is amended, then both the key and the digest differ, and nothing ties it to its line. The
expected failure `an_amended_message_pays_nothing_although_no_adapter_knows_the_former_bic` shows that. An adapter of 0.7.0 still has the bug.
