# An undone accept used up its key

A model that tested release 0.7.0 on real processes found this. A loss undid the accept of a pacs.008, but not its hold, which then expired.
The letter stayed, and the unchanged message got `AB05`.

## The cause

The hold's block stood, and an expired hold uses up its key.

## A fix that was taken out again

The index noted the holds whose accepts it dropped, and freed their keys once they had expired. A model that tried this on real processes
made it pay twice. A standby lacked the note and answered `AB05`, so the bank took a new UETR. The first adapter then paid the rejected
message too.

A rule without notes could free every hold that was open across a loss. But a bank may have heard that hold's rejection, and may have
replaced it. Nothing on the standing chain tells the two cases apart.

The undone accept's receipt would prove that no bank has heard of a rejection on that chain. But a standby lacks the receipt, and answers `AB05` on the new chain all the same. To keep it from that, every hold that
expires across a loss would have to stay `PDNG` for good.

## The tests

`adapter::an_instant_payment_whose_accept_a_loss_has_undone_can_be_sent_again` in the `operating` tests is an expected failure.
`an_instant_payment_that_a_standby_has_called_rejected_after_a_loss_stays_so_at_the_first_adapter` was seen to fail with the notes.

## What is left

The bug is open. The answer `AB05` is true, and the payment takes a new UETR.
