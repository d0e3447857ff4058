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

## The fix

The first fix failed because two adapters could answer differently. Tenures already put all adapters in one order, so they now decide.

- A process notes in its memory the holds whose accepts a loss has undone. It drops all notes when its first tenure begins. A process never takes the keys back from a successor, so a note that it has during a tenure shows that no other adapter has had one since the loss.
- With such a note, the unchanged message gets a second hold. Until then, that process gives the payment no final status.
- Without a note, a process calls a hold that has expired across a recovery rejected only during a tenure of its own. That supersedes any process with a note.
- The payee's adapter takes the same line a second time if the first has expired across a recovery, and the first letter leaves its inbox. Answers and enquiries go to the later hold.

`iso/interrupted.rs` has these rules.

## The tests

`adapter::an_instant_payment_whose_accept_a_loss_has_undone_can_be_sent_again` in the `operating` tests was an expected failure. The tester's script passes.
`an_instant_payment_that_a_standby_has_called_rejected_after_a_loss_stays_so_at_the_first_adapter` guards against the fault of the first fix.

## What it costs

A superseded adapter answers `PDNG` for a hold that has expired across a recovery. A page of the inbox that has such an old hold waits up to five seconds for the index.

## What is left

In two cases the repeat still gets `AB05`. That answer is true, and the payment takes a new UETR. Each case has an expected failure beside those tests.

- **A standby, or an adapter that has restarted.** A standby cannot tell an undone accept from an undone rejection, since the standing chain is the same after both. A restarted adapter could keep its note on disk, but does not know whether a standby has answered meanwhile.
- **A network that was founded before version 4.** An adapter of 0.7.0 can run there, and reports the first line under a key. It would call the payment rejected after the second hold had settled, and its bank would pay again. No form of the second line avoids that.
