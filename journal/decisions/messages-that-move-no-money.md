# Messages that move no money

## The problem

A bank could return a payment, but nobody could ask for that: a camt.056 was `malformed`. Every message between adapters had been vouched for by its own line on the chain, and a recall has none.

## The options

| Who has sent it? | Verdict |
|---|---|
| A line on the chain with its digest | Every member would see each recall, and a frozen or suspended bank could send none. |
| A signature by the account's key | The receiver must read the other bank's account for its key, which a member that sees only its own accounts could not. A stored message would also need a new signature after each new key. |
| The payment's salt, which only the two adapters know | The payee does not keep it, and a payment in JSON has none. |
| The receiver asks the sender's address whether it has sent this text | Chosen. It rests on the directory's certificates, as every delivery already does. |

The sender stores a message only after it has checked that its caller has that bank's account. Both ends look the payment up in their own index, so a bank can store only 16 messages at another for each real payment between them.

They have a list of their own, since programs that read the inbox know a letter by its line. The reply is an admi.007, since any status in a pacs.002 could be taken for that of the payment.

## What it costs

A message is not signed, so the receiver cannot prove to a third party that it got one. A stranger can make an adapter ask its peer one question for each request.
The chain shows nothing of these messages, so a receiver that loses its database cannot ask for them. A repeat is therefore always delivered again. A payment without a UETR cannot be recalled.
