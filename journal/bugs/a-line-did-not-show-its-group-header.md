# A line did not show its group header, or who had signed it

**Found by** models that read the code and tried the adapter's fixes. Each of the five cases had an expected failure.

**How it showed.**

- A standby answered `PDNG` to the next day's equal transfer, where `AM05` was due.
- Without any copy, it took that transfer for a repeat.
- A reminder delivered the header of a try that had not paid.
- A statement showed a `TxId`'s tag as a UETR.
- An amended message paid again, since the first line passed for a customer's.

**Cause.** A line has only a tag and a digest, and neither may change, or an adapter of 0.7.0 would not know the payment. So the chain did not say under which header a message had paid, whether its tag was a UETR, or that an adapter had signed it.
Earlier attempts looked only at the line, and concluded that no fix was possible.

**Fix.** Each line also has the id of its submission, of which the ledger reads only the time. The adapter puts a mark into the other bits, and `paying/mark.rs` has its layout. One hash shows an adapter with the same salt that the line is
a bank's. It covers the paying account, since a customer can copy an id. Another hash covers the header's date, settlement and type of payment. A public bit says that the messages had no UETR.
Release 0.7.0 takes these ids like any other, and its own ids never pass for marked ones.

**Tests.** `adapter::iso_marks` in the `paying` tests runs each case with a mark, and with the submission that 0.7.0 would make. Those with a mark fail with the program from before the fix. On real processes, validators and a payee of 0.7.0 took marked payments, and a payer that stepped back to 0.7.0 knew them as repeats.

**Cost.** Lines share a submission only if they have the same mark, so an adapter with many banks or many kinds of header signs more often. A pacs.008 with a UETR leaves its terms out for that reason. This was not timed.
Other terms pass for the same once in 16 million times, at an adapter without a copy that is known to have paid. The id has no more bits, and `no_other_terms_pass_for_those_of_an_id` is the expected failure. The message of an unpaid try is no longer delivered, so the payee waits for the adapter that has paid, or for the bank's repeat.

**What is left.** The payments of 0.7.0 have no mark, and nothing can add one. Their five cases stay expected failures.
