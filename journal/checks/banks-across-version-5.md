# Banks across version 5

A model that wrote none of the code tested the ISO 20022 side of release 0.9.0 as a bank would, on real processes and beside the real program of 0.8.0.

## What was wrong

| Finding | Since | Now |
|---|---|---|
| After the activation, an adapter of 0.8.0 took over from a new one. It rejected every settled repeat, and paid one `TxId` again. | This release | [It cannot take over](../decisions/a-guarded-fence-shuts-out-old-adapters.md). |
| A standby with another salt and an old directory paid two messages again, and said `NOOR` of one. Release 0.8.0 answered `PDNG`. | This release | A marked line from an account that no bank lists counts under any salt. If the adapter lacks that account's key, the line must also look like the message, since a customer can forge a mark. |
| A pacs.008 that a loss had undone got `AM05` when it was sent again in version 5. The payee took its new digest for a changed message. | This release | The payee compares under both digests. |
| A pacs.002 accepted and rejected one payment, and gave its `DbtrAgt` or its UETR only once. The two raced, and the money moved in four of six tries. | Earlier | The acceptance is refused. |
| A message never came if its bank had given up the clearing id that it names. | Earlier | The id stays its former bank's until another lists it. That one must list the former account, as a branch does. |
| A return paid although its group had an unknown element, or named a pain.008. | Earlier | Both get `AG03`. |
| An `XpryDtTm` on the last day of 9999 got `DT01`. | This release | It pays. |
| The manual's way back to 0.8.0 failed, since that refuses the new directory. | This release | The manual says to keep the old file. |
| The 24 bits of a payment from before version 5 had left the known issues, together with their expected failure. | This release | Both are back. The bits are on the chain, so only `PDNG` for every such repeat could end it. |

## What held

- **The upgrade.** An adapter went from 0.8.0 to this release, back, and forward again, and then the network activated version 5. At each step it paid pacs.008 and pacs.009 with and without
  a UETR, and every earlier message was repeated and asked about. So were a `COVE` and an `INDA` message that 0.8.0 had paid. None paid again or was rejected. An export did not disturb a running adapter of either release.
- **Exports.** Twelve histories under 0.8.0 had BICs that came back, swapped and shared accounts, mergers, splits and clearing ids that moved. On the exported file, a new standby paid no repeat and no amended message again.
  Two histories need a former account that the export cannot supply, and the manual now says so. Without it their old messages stay listed as missing.
- **Time limits.** Forty limits within 160 ms of sending each gave `TM01` or `ACSC`, and the repeats and the balance agreed. Payments whose limit passed in a stall of 13 s got `TM01` and never settled. A late accept got `AB05`.
- **Public samples.** With their currency changed, five of Fedwire's pacs.008 and its pacs.004 settled. The others got `RC01` for an unlisted bank, `AM10` for a wrong total, and `FF01` for being a pain.001.

## The changed tests

Four tests now expect `AM05` where they expected `PDNG`. Each such rejection is true. In two, the paid line has another amount. In the other two it has this adapter's own mark, so its salt is known,
and the message names another BIC than the paid one. The deleted tests were of the witnesses and the hearsay, which are gone. Their replacements ask for the same deliveries with fewer adapters up.
The test of the 24 bits was the one whose replacement was weaker.

## Not tried

The list `uncertain` was not read over HTTP with an entry in it. No payment of the real 0.7.0 was tried, and no loss while a time limit passes.
A standby whose directory lacks a BIC under which its bank paid before version 5 can pay that `TxId` again. That is by reading, and is within the promise's assumption about the directory.
