# The adapter

## The problem

A bank had gRPC with Borsh inside. Tried with public ISO 20022 samples, it had to write its own parser, directory, store and replies. It could
return one payment twice, and a name for each payment ran out after 80 s. The adapter is about 5,300 new lines on the Rust client.

## What keeps a key from paying twice

| Option | Verdict |
|---|---|
| A name in the ledger for each payment | It takes 154 GB a day for good at 20,000/s. |
| A table of keys in the adapter, which is the truth | It pays twice after a lost or restored database, or beside a second adapter. |
| The key as a tag on the chain, an index of the chain, and fences | Chosen. No fate of the database changes an answer. |

Only the third was built. These choices follow from it:

- **All fences are raised at the start.** Raising each at its first use would start sooner. But two adapters could then pay one idempotency key from accounts
  under different keys, and "not found" would prove nothing. The 2,500 keys of a member of a default test network take 0.5 s on loopback.
- **A superseded adapter stays so.** If it raised its fences again, two adapters would shut out each other's payments by turns. A newcomer catches up
  before it raises any, so one that lacks the history does not stop one that has it.
- **A submission signs the generation in which its keys were looked up.** After a recovery the index goes back and the fences are raised again.
  So the adapter need not keep every signing, as `pay_unnamed` must.
- **Stored bytes are sent again at a start, but never signed anew.** Finishing open payments by itself looked helpful. But an adapter without its database
  may truly say that a payment was not made, and a backup that is restored later would then make it. For the same reason, a failed commit raises the fences.
- **A return's key takes half of its digest**, since its tag is the original's. A paused currency leaves a key free, as it does a name.

The price is that an adapter reads every block of the network, and five days of them after it has lost its database. That start has not been timed on a long, busy chain.

Four mechanisms were taken out in turn to try the tests. They failed without the signed fence, with claims that end before the index has the line, and
without the claim on an original's returns. They **passed** when a tenure did not wait for the index to reach its fences' block, since the index of a short chain
is there already. [A later trial](../checks/adapter-trial.md) added a test for that, and found two ways to pay twice.

## ISO 20022

Generated types for each version of each message would add much build time, and would refuse the next version. The adapter needs about twenty elements, whose names have
not changed. So one call of `roxmltree` decodes a message, and elements are found by their local names. The digest covers a copy of the transaction without prefixes,
comments or indentation, which is also what the payee gets. Its salt follows from a secret and the key, so a repeat is recognised without the database.

A delivery needs no credential, since only the payer can give a message and a salt that fit the receipt. A pacs.028 for an unknown payment gets no `TxSts`. `RJCT`
would be false if the bank had asked by a `TxId` about a payment that has a UETR.

### The check against ISO's schemas

The schemas came from the repositories moov-io/iso20022 and moov-io/fedwire20022, and are not in this one. With `ADAPTER_MESSAGES=FOLDER`, the test
`adapter::iso` saves the messages that it reads. Each was given to `xmllint --noout --schema`, and **all were valid**:

| Message | From the test | From the trial below |
|---|---|---|
| pacs.002.001.10 | 39 | 29 |
| camt.053.001.08; camt.054.001.08 | 1; 2 | |
| Delivered pacs.008.001.08; pacs.009.001.08; pacs.004.001.10 | 1; 1; 1 | 6; 0; 2 |

Eleven public samples were tried. Five of Fedwire's pacs.008 have one payer and one UETR: the first settled and four got `AM05`, and with UETRs of their own all settled.
A sixth is from another bank, and got `AG01`. Fedwire's pacs.004 settled. Prowide's pacs.009 has a wrong control sum, and got `AM10`. Three pain.001 got `FF01`.
Messages of nearly 4 MB with a million nested elements, or hundreds of thousands of namespaces or attributes, were refused in 0.01 to 0.13 s.

## Speed

These are runs of 8 s of `adapter_speed --wan wan5.toml`, built without LTO. The four validators, the adapters and the load all ran on **the same four processors,
of which other programs took up to 40%**. So at high rates the waits mostly show that shortage, and processor time is the better measure. A sync took about 3 ms.
The carried rate counts the last payment's wait, so it stays 2 to 4% below the offered one even when nothing queues.

| Offered | Carried | Median wait: adapter; Rust client | Processor time a payment |
|---|---|---|---|
| JSON, 500/s, two runs | 493 and 494/s | 115; 111 ms, and 109; 107 ms | 622 and 790 µs |
| JSON, 10,000/s | 9,854/s | 116; 111 ms | 119 µs |
| JSON, 20,000/s, best and worst of three | 19,541 to 19,674/s | 139; 118 ms, and 180; 132 ms | 60 to 65 µs |
| The same with a key for each account, two runs | 18,813 and 16,874/s | 854; 359 ms, and 990; 364 ms | 61 and 64 µs |
| ISO, 500/s | 480/s | 347; 387 ms | 695 µs at the payer, 670 at the payee |
| ISO, 3,000/s | 2,888/s | 512; 415 ms | 322 and 252 µs |
| ISO, 5,000/s, two runs | 4,761 and 3,553/s | 556; 449 ms, and 4.7; 1.6 s | 163 to 178, and 195 to 202 µs |

The targets are 20,000/s, 5,000/s and 10 ms added. The rates need 1.3 cores, and one core at each bank. **The added wait is shown only up to 10,000/s.** [Later runs on a quiet machine](../measurements/the-adapter-on-a-quiet-machine.md) have the rest.
The profile is flat: no function has over 6%. The Rust client's instant payment is a hold, an accept and the payer's read. The slower run at 5,000/s was timed without that read,
and so was one at 500/s, which gave 340; 280 ms.

- **A wrong guess cost 90 ms.** An unproved read of the latest state was meant to be local, but the validator asks its peers first. With a million paying accounts,
  the median wait at 500/s was 204 ms against the client's 115. Reading a new account 32 blocks back brought that to 115 against 111. Reading all accounts at the start
  was not built, since it takes time by their number.
- **A new database flatters the index.** With 20 million keys stored beforehand, a payment took 128 µs in place of 70 at 8,000/s, and 81 µs at 20,000/s, which it still carried.
  An index that outgrows memory takes a random read and a random write for each payment. That was not measured.
