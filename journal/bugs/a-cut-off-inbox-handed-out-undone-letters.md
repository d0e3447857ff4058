# A cut-off inbox handed out undone letters

A model that tested release 0.7.0 on real processes found this. An adapter that reached no validator gave the letter of a payment that a
loss had undone 20 seconds before.

## The cause

The inbox asked the network about recoveries only once after a start.

## The fix

It gets a proof of the newest block after it has read a page, and only then decides which letters stand.

## The test

`adapter::a_reader_of_the_inbox_can_tell_which_letters_a_loss_has_undone` in the `operating` tests shows it. It was seen to fail with this
fix taken out.

## What it costs, and what is left

Each page waits for that proof, so an instant payment takes one more round trip to the validators. That was not timed. The inbox cannot be
read while the network is down.
