# An adapter's lost messages

## The problem

The chain has only a message's digest, and the only copy of a delivered message was in the payee's `inbox.db`. If that file was lost, or a standby took over, the bank had the money of a
pacs.009 or a pacs.004 but not the message. Nothing told either bank so. [An earlier entry](an-adapter-s-false-no.md) left this open, since a payee would have to prove who it is when it asks again.
That was a wrong guess. If the payer answers by delivering to the address in its own directory, anybody may ask.

## The options

| Option | Verdict |
|---|---|
| Put the message on the chain, encrypted | It takes a new format, keys for encryption, and kilobytes a payment on 49 disks for good. |
| Copy the inbox to the standby | A bank with one adapter gains nothing, and two adapters would have to agree on what is stored. |
| The payer sends everything again when the payee's inbox has a new identity | A restored backup has the old identity, and so has an adapter that takes over for the second time. |
| The payee compares its inbox with the chain, and reminds the payer | Chosen, and the only one built. It does not ask how a message came to be missing, so it also mends `undelivered`. |

The inbox's own database has the last block that was compared, and the list of what is missing. A loss or a restore takes those back together with the letters.
Each payer has its own task, so one that is down holds up no other. The payer syncs a message into `outbox.db` before it signs the payment, so no settled payment lacks a copy.

## What it costs, and what is left

- A pacs.009 or a pacs.004 waits for one more sync, and stays on the payer's disk for six days. A pacs.008 does neither, since its money goes back if nobody reads it.
- A lost inbox does not know what the bank had read, so five days of messages come again. The bank must know them by their height and index.
- A reminder costs the payer a read of the chain, and strangers can send one. So the payer serves at most 500 a second. A large inbox therefore takes long to fill, newest messages first. That was not timed.
- A message has two copies. If the payee loses its inbox, and the payer has also lost its outbox or has changed to a standby, only the paying bank's repeat brings it back. The payee then stops asking.

## The test

The expected failure looked at the inbox at once after the restart, which no repair over the network can meet. The test that replaces it waits for the letter, with no repeat by the bank.
It also restarts the payer, goes to a standby and back to the first database, and loses both copies of a return.
