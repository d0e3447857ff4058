# An undone accept used up its key

A model that tested release 0.7.0 on real processes found this. A loss undid the accept of a pacs.008, but not its hold, which then expired.
The letter stayed, and the unchanged message got `AB05`.

## The cause

The hold's block stood, and an expired hold uses up its key.

## The first fix, which was taken out again

The index noted the holds whose accepts it dropped, and freed their keys once they had expired. A model that tried this on real processes
made it pay twice. A standby lacked the note and answered `AB05`, so the bank took a new UETR. The first adapter then paid the rejected
message too.

A rule without notes could free every hold that was open across a loss. But a bank may have heard that hold's rejection, and may have
replaced it. Nothing on the standing chain tells the two cases apart.

## The second fix, which was taken out too

The first fix failed because two adapters could answer differently. The second let tenures decide, since they put all adapters in one order.

- A process noted in its memory the holds whose accepts a loss had undone, and dropped all notes when its first tenure began. We assumed that a process never takes the keys back from a successor. A note would then show that no other adapter had had a tenure since the loss.
- With such a note, the unchanged message got a second hold. Until then, that process gave the payment no final status.
- Without a note, a process called a hold that had expired across a recovery rejected only during a tenure of its own.
- The payee's adapter took the same line a second time, and answers and enquiries went to the later hold.

It applied only to networks that were founded in version 4, since an adapter of 0.7.0 reports the first line under a key.
Its own tests passed. Another model then tried it on real processes, and found five bugs. No release had them.

| How it showed | The cause |
|---|---|
| One invoice was paid twice. The first adapter could not raise its fences after the loss, a standby said `AB05`, and the bank paid under a new UETR. The first adapter then took the keys back, and held the rejected message again. | The assumption was false. A process whose raise has begun and failed [still competes](an-adapter-took-the-keys-back-from-its-standby.md), and it kept its notes. |
| One invoice was paid twice after two losses. A standby said `AB05` between them, while the first adapter was frozen. | The second loss undid the standby's raise, so the first adapter saw no successor. |
| A member's second adapter, which had only other keys, said `AB05`. The repeat at the first adapter then settled. | An adapter without the payer's key can have no tenure for it, and was taken for the payee's. |
| A payee's standby answered a repeated pacs.002 with `AB05`, although the second hold had settled. | It had only the first letter, and looked in the index only if it had no letter. |
| After a restart, a message whose second hold had been rejected got `PDNG` for good. | The first hold was in the last block that the loss kept. Each start reads that block again and remembers its rejections, and the remembered first hold displaced the second. |

The last three might have been mended. The first two come from the design: a loss can undo the only evidence that another adapter has answered, so a process that sleeps through two losses cannot know.
Paying twice is worse than needing a new UETR, so we removed the second hold and all code that served it.

## What is fixed

The letter of a hold that has outlasted a recovery leaves the inbox once that hold has expired. `iso/interrupted.rs` has this rule.
A page of the inbox that has such an old hold waits up to five seconds for the index.

## The tests

These are in the module `adapter` of the `operating` tests.

- `an_instant_payment_whose_accept_a_loss_has_undone_can_be_sent_again` is an expected failure.
- `an_instant_payment_whose_accept_a_loss_has_undone_stays_rejected_at_both_adapters` shows that the letter leaves, and guards against the second fix.
- `an_instant_payment_that_a_standby_has_called_rejected_after_a_loss_stays_so_at_the_first_adapter` guards against the first fix.

## What is left

The repeat gets `AB05`. That answer is true at every adapter, and the payment takes a new UETR.
