# A superseded adapter swallowed messages

A model that tested release 0.7.0 on real processes found this. After a change to a standby behind one address, the first adapter went on
confirming deliveries. The bank read the standby's inbox and saw none of them.

## The cause

A courier kept its connection for ever, and a payee stored a letter whether or not it was still in charge.

## The fix

A superseded adapter refuses deliveries, and tells a reader who has read all of its letters. A courier dials again after any failure of the
other side, and before it delivers a message again. The second rule also covers a superseded adapter of 0.7.0, which still confirms.

## The test

`adapter::iso_delivery::messages_follow_a_change_to_a_standby_and_no_cursor_skips_one` in the `paying` tests shows it. It was seen to fail
with the program of 0.7.0 in the place of the new one.

## What it costs, and what is left

An adapter takes up to a second to notice its successor. A pacs.009 of that second comes by a reminder. A pacs.008 of that second may
expire, and its money then goes back.
