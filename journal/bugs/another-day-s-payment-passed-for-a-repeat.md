# Another day's payment passed for a repeat

A model that tested release 0.7.0 on real processes found this. A bank without UETRs numbered each day's transactions from 1, and gave the
date in the group header. The second day's equal transfer got `ACSC`, and was not made.

## The cause

The digest covers nothing of the group header but its banks.

## The fix

A repeat without a UETR is also compared with the payer's copy, by the header's date, settlement and type of payment. An adapter without the
copy rejects a date that had begun nowhere when the line was paid, and answers `PDNG` if it had begun only further east.

The header could be covered through the salt, which a payee of 0.7.0 would accept. That was not built, since a payer of 0.7.0 would then
reject the repeat of a paid message after a step back.

## The test

`adapter::iso_delivery::another_days_payment_is_no_repeat` in the `paying` tests shows it. It was seen to fail with the program of 0.7.0 in
the place of the new one.

## What it costs, and what is left

A pacs.008 without a UETR now waits for a sync of the outbox. [A mark in the submission's id](a-line-did-not-show-its-group-header.md) tells a standby the date. If 0.7.0 paid the first late, on the second one's date, a standby asks for the
payee's copy. That gives only `PDNG`, for the reason in [one rule](../decisions/what-identifies-an-iso-payment.md). With no copy at all it takes the second
for a repeat, since it cannot tell that from the usual repeat after a crash. An expected failure shows each case.
