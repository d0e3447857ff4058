# Messages that move no money

## The problem

A bank could return a payment, but nobody could ask for that: a camt.056 was `malformed`. Every message between adapters had been vouched for by its own line on the chain, and a recall has none.

## The options

| Who has sent it? | Verdict |
|---|---|
| A line on the chain with its digest | Every member would see each recall, and a frozen or suspended bank could send none. |
| A signature by the account's key | Chosen in the end. We had feared that a stored message would need a new signature after each new key, but it is simply signed at each try. |
| The payment's salt, which only the two adapters know | The payee does not keep it, and a payment in JSON has none. |
| The receiver asks the sender's address whether it has sent this text | Built first. It rests on the directory's certificates, as every delivery does, but leaves the receiver no proof for a dispute. |

The sender stores a message only after it has checked that its caller has that bank's account. Both ends look the payment up in their own index, so a bank can store only 16 messages at another for each real payment between them.

They have a list of their own, since programs that read the inbox know a letter by its line. The reply is an admi.007, since any status in a pacs.002 could be taken for that of the payment.

## What it costs

The receiver reads the sender's account for its key. An institution that may not do so asks the sender's adapter whether the key is its own, and then has only that one's word until somebody who sees the account checks it.
A stranger's request costs a look in the index and the check of one signature.
The chain shows nothing of these messages, so a receiver that loses its database cannot ask for them. A repeat is therefore always delivered again. A payment without a UETR cannot be recalled.
