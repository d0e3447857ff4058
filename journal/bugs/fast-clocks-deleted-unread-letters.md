# Fast clocks deleted unread letters

A model that tested release 0.7.0 on real processes found this. A spell in which all clocks were 40 days fast deleted a letter that was
seconds old, and the payer's copy too.

## The cause

The inbox, the outbox and the list of missing messages judged age by the wall clock and block time, which a wrong time server moves
together.

## The fix

A letter or a copy must also be old by the adapter's own running time. A line stays listed as missing for as long as the index has it, and
clocks only decide how often it is asked for.

## The test

`adapter::iso_delivery::fast_clocks_delete_neither_a_letter_nor_its_copy` in the `paying` tests shows it. It was seen to fail with the
program of 0.7.0 in the place of the new one.

## What it costs, and what is left

After an upgrade, all letters count as new, so the inbox may grow to twice its size once.
