# The first undone block's letters stayed

A model that tested release 0.7.0 on real processes found this. The letter of the first block that a loss had undone stayed in the inbox,
beside the letter of the repeat.

## The cause

The last block of a generation is the recovery's own, which has the height of the first undone block. The inbox kept letters up to that
height.

## The fix

One function gives each generation's kept height, which is one lower. The inbox's filter and its pages both use it.

## The test

`adapter::a_reader_of_the_inbox_can_tell_which_letters_a_loss_has_undone` in the `operating` tests shows it. It was seen to fail with the
program of 0.7.0 in the place of the new one.
