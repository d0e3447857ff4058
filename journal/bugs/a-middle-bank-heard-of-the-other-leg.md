# A bank in the middle heard of the other leg

A model that tested release 0.7.0 on real processes found this. A bank that had passed a payment on asked about the leg that it had
received. It was told the rejection of the leg that it had sent.

## The cause

`InstgAgt` hid `DbtrAgt`, and the caller's own payment was taken without a look at its payee.

## The fix

An enquiry keeps all four agents, and both legs are candidates. `iso/agreement.rs` compares a line, and its message where the adapter has
that, with everything that the request names. If both legs fit, the reply has no status.

## The test

`adapter::iso_mentions::a_bank_in_the_middle_hears_of_the_leg_that_it_names` in the `paying` tests shows it. It was seen to fail with the
program of 0.7.0 in the place of the new one.
