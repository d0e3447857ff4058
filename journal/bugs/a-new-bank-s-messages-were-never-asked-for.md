# A new bank's messages were never asked for

A model that tested release 0.7.0 on real processes found this. A new bank paid before the payee had the new directory. Its message never
came, even after the payee's restart.

## The cause

The comparison of the inbox with the chain passed over payers that were not listed, and its note of progress outlasted the directory.

## The fix

The inbox stores which accounts the comparison covers. It begins again when they change, and once for a database of 0.7.0. To list every
payer's lines as missing would have let any member fill that list.

## The test

`adapter::iso_delivery::a_new_banks_messages_come_once_the_payee_has_the_new_directory` in the `paying` tests shows it. It was seen to fail
with the program of 0.7.0 in the place of the new one.

## What it costs, and what is left

A change of the directory's accounts makes the adapter read its whole index once, in the background.
