# New letters passed for read ones after a loss

A model that tested release 0.7.0 on real processes found this. After an accepted loss, most new letters had the `height` and `index` of
undone ones, by which the guide told banks to know a repeat.

## The cause

Heights are used again after a loss, and a letter did not name its generation.

## The fix

Each letter has its `generation`. Each page gives the present generation and the kept height of each earlier one, so a reader can judge any
letter at any adapter, after any number of losses. An answer like the feed's `given_up` would have needed a cursor that 0.7.0 refuses.

## The test

`adapter::a_reader_of_the_inbox_can_tell_which_letters_a_loss_has_undone` in the `operating` tests shows it. It was seen to fail with this
fix taken out.

## What it costs, and what is left

A bank must add `generation` to what it knows a letter by.
