# A new account stranded a bank's messages

A model that tested release 0.7.0 on real processes found this. Once the directory gave a bank another account, the undelivered messages of
payments to its former one never came.

## The cause

Reminders, deliveries and the payee's check all judged an old line by today's directory. A repeat that today's directory refused was not
delivered at all.

## The fix

`directory.db` remembers each bank's former accounts. One counts for lines up to five days after the adapter first started without it, so
its next owner cannot pass for that bank for good. A repeat always delivers.

## The test

`adapter::iso_delivery::a_message_comes_after_both_banks_have_got_other_accounts` in the `paying` tests shows it. It was seen to fail with
the program of 0.7.0 in the place of the new one.

## What it costs, and what is left

An adapter that never had the old directory cannot know whose account it was, and refuses the message.
