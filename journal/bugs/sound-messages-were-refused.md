# Sound messages within the limits were refused

A model that tested release 0.7.0 on real processes found this. The adapter refused 2,000 transactions with namespaces, a transaction with
many quotation marks, first versions, a return with only an `RtrChain`, and a whole message for one UETR that came twice.

## The cause

The limit on namespaces counted inherited ones, sizes were measured after escaping, and the decoder did not know those names.

## The fix

The limit now counts the prefixes in force, an escape counts as one byte, and the names are known. Only the later of two transactions with
one key is rejected.

## The test

`iso::tests::sound_messages_within_the_limits_are_read` in the adapter's crate shows it. It was seen to fail with one of the new rules taken
out.

## What it costs, and what is left

A payee that still runs 0.7.0 cannot read the long, first-version and `RtrChain` messages. Its payer is told `undelivered`, and the message
comes after the payee's upgrade.

Three kinds of sound message are still refused with a clear error, and each has an expected failure beside that test:

- **A header or trailer of over 64 KiB.** Each transaction's delivery and copy has it, so a message of 4 MiB could otherwise cost gigabytes. Release 0.7.0 took such a message, and dropped those parts.
- **Over 128 prefixes in force.** The parser searches them for each name, so many of them let one message hold up the adapter.
- **An encoding other than UTF-8 or UTF-16.** The manual has never offered one.
