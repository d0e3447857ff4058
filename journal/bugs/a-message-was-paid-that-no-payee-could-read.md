# A message was paid that no payee could read

A model that tested release 0.7.0 on real processes found this. A pacs.009 with an element `<xml:a>`, and one without a `Document` that was
nested 32 deep, were paid and never delivered.

## The cause

The payer checked the message as it came, but delivered a copy, which is another text.

## The fix

The payer decodes the copy before it pays, and rejects the transaction unless that gives the same payment.

## The test

`adapter::iso_delivery::the_payee_gets_every_part_of_a_message_and_its_statement_has_the_true_ids` in the `paying` tests shows it. It was
seen to fail with the program of 0.7.0 in the place of the new one.

## What it costs, and what is left

Each transaction is parsed once more. That was not timed.
