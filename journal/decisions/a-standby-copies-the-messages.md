# A standby copies the messages

## The problem

A standby followed the chain, but the chain has no ISO 20022 message. After a promotion it asked every payer for 35 days of letters, at 500 a second at most, and its bank read them all again.
It never got a recall or an open pacs.008. Payees asked it in vain for what the first adapter had sent.

## The options

| Question | Option | Verdict |
|---|---|---|
| Who copies? | Payers deliver to both adapters | It doubles every bank's traffic, shows each bank's layout to all, and leaves the outbox cold. |
| | The first adapter waits for its standby | A dead standby would stop payments, unless a third party decides who is in. |
| | The standby asks, and nobody waits | Chosen. |
| What is copied? | SQLite's pages | The standby could not add anything, and a return to the first adapter would lose its last letters. |
| | Rows | Chosen. |
| How is it found and trusted? | An address and a token in `adapter.toml` | Two more settings, and a pair without them would be cold in silence. |
| | The bank's address in the directory, and a key from the salt | Chosen. The answers are encrypted, since a sponsor can post any address and would otherwise read old letters. |
| Cursors | New numbers, and a table from the old ones | Two inboxes would draw microseconds at the same time, so one cursor in a hundred would name a letter in both at 10,000 a second. |
| | The same numbers | Chosen. An inbox whose last letter the other does not know hands its end over, drops it, and copies again. |

## What it costs

The standby lags by a round trip and a sync, so a dead machine takes its last few messages along. Reminders bring the letters of settled payments back, and a lost pacs.008 expires. [Senders](a-sender-answers-for-its-notices.md) bring notices back.
A returning adapter hands over all its letters and notices, but only the last 1 MiB of its outbox. Its successor's copy of the outbox is best effort, and no answer rests on it.
Notices keep no cursor across adapters, so a bank reads them again and knows them by their `id`.

At first any superseded adapter copied too. One that its operator has merely replaced would then push its messages into its successor's folder, so it now takes `--standby`.

The checker's `--short --standby` failed over five times under load, and then through a loss, and broke none of 76 promises. On a machine with a load of 150, the promotions took 0.3 to 2.0 s. That build copied only once an adapter had paid.
A run of 110 s on the final build, with eight failovers among random faults, broke none of 68. Its promotions took 60 to 110 ms.
