# An undone accept used up its key

A model that tested release 0.7.0 on real processes found this. A loss undid the accept of a pacs.008, but not its hold, which then expired.
The letter stayed, and the unchanged message got `AB05`.

## The cause

The hold's block stood, and an expired hold uses up its key.

## The fix

As the index goes back, it notes the holds whose accepts it drops. Once such a hold expires, it counts as undone: its letter leaves the
inbox, and its key may hold again, in JSON too. A payee takes the same payment again after its first hold has expired.

A rule without notes could free every hold that was open across a loss. That was not built, since a bank may have heard that hold's
rejection, and may have replaced it.

## The test

`adapter::an_instant_payment_whose_accept_a_loss_has_undone_can_be_sent_again` in the `operating` tests shows it. It was seen to fail with
the program of 0.7.0 in the place of the new one.

## What it costs, and what is left

An index that never had the accept still answers `AB05`, which is true, and the payment then takes a new UETR. An adapter of 0.7.0 reports
the first, expired hold even after the second has settled.
