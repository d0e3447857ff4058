# Enquiries about returns were answered wrongly

A model that tested release 0.7.0 on real processes found this. Returns that were never made got the `ACSC` of their originals, and a
settled return got `NOOR`.

## The cause

Several groups at the top of a pacs.028 were dropped with their kind of message. Any `OrgnlTxId` was taken for an `RtrId`.

## The fix

A transaction takes the kind that its groups share, and is refused if they differ. Both keys of a return are tried. `NOOR` is given only if
no other return of that payment can be meant.

## The test

`adapter::iso_mentions::an_enquiry_about_a_return_is_not_one_about_its_original` in the `paying` tests shows it. It was seen to fail with
the program of 0.7.0 in the place of the new one.
