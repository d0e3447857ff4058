# A third bank made instant payments expire

A model that tested release 0.7.0 on real processes found this. A bank held one yen under the UETR of another bank's payment in euros. The
payee's answer was refused as ambiguous, although it named the payer.

## The cause

The adapter did not choose among holds by their payer, their amount or their currency.

## The fix

`iso/agreement.rs` compares a line, and its message where the adapter has that, with everything that the request names.

## The test

`adapter::iso_mentions::an_answer_ends_only_the_hold_that_it_names` in the `paying` tests shows it. It was seen to fail with this fix taken
out.

## What it costs, and what is left

An answer that gives nothing but the UETR still fits both holds, and is refused.
