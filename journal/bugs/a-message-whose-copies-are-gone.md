# A message whose copies are both gone

A model that read the manual of release 0.7.0 listed this limit as a bug: a settled pacs.009 or pacs.004 is lost
if the payee's inbox and the payer's outbox both lose it.

## The cause

The chain has a digest of 32 bytes, from which no message can be recovered. So no rule can bring back what no disk holds, and more copies
only raise the number of disks that must fail. The paying bank has the third copy, and its repeat delivers the message.

That argument did not cover two cases. The payee stopped asking after five days, although a payer that was away for longer still had its
copy. And nobody told the payee's bank which messages were missing, so it could not ask the paying bank.

## The fix

The payee asks for as long as its index has the line, and more slowly after five days. The payer keeps its copies for six days of its own
running time. `GET /v1/iso20022/missing` lists what has not come.

## The test

`adapter::iso_delivery::a_missing_message_is_listed_and_comes_even_if_its_payer_is_away_for_a_week` in the `paying` tests shows it. It was
seen to fail with a payee that gives up after five days.

## What it costs, and what is left

With both copies gone, only the paying bank can help. The expected failure `a_message_that_both_adapters_have_lost_comes` shows that.
After the loss of an inbox, the list also has older messages that the bank has read.
