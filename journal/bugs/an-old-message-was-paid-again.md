# An old message was paid again

A model that read the documents of release 0.7.0 listed this. An adapter forgets a key after `keep_days`, or sooner if its index is lost.
The same message then paid again.

## The cause

Not to find a key was taken for proof that it had never paid, whatever the message's date.

## The fix

No message is paid before its `IntrBkSttlmDt`, or before its `CreDtTm` if it has none. If the index does not reach back to that day, the
message gets `PDNG`, and neither pays nor is rejected.

## The test

`adapter::iso_delivery::a_message_from_before_all_that_the_adapter_remembers_is_not_paid_again` in the `paying` tests shows it. It was seen
to fail with the program of 0.7.0 in the place of the new one.

## What it costs, and what is left

A new payment cannot be dated back beyond the index. A repeat with a new date still paid again once its key was forgotten, until the adapter came to
[keep its keys for good](an-adapter-paid-a-forgotten-key-again.md). Only a `TxId` without a UETR still becomes free, on purpose.

`a_new_message_that_is_dated_before_the_index_is_paid` is the expected failure for that cost.
