# Upgrading a founded network of 0.8.0 by the manual

A model that wrote none of the product's code founded a network with the real 0.8.0, by that release's manual, and upgraded it under load by [Upgrading](../../docs/operations/upgrading.md).
**No payment failed, was lost or was made twice.** The trial found two small bugs, and three gaps in the manual. All are mended.

## The network and the load

Seven members ran `panel` on three cores of one machine, with TLS and posted certificates. One archiver wrote to a folder, and two members ran adapters. About 100 lines a second came from three sources:

- Each member's command made named transfers and named holds with tags. Holds were accepted, rejected, left to expire, or left open until the end. The commands were replaced member by member, and one stayed at 0.8.0 throughout.
- Callers of both adapters made JSON payments and holds, which the other adapter accepted.
- Both banks sent pacs.008 and pacs.009, with and without a UETR, and answered from their inboxes.

A caller sent a request again only after no answer, a 5xx or `PDNG`, as the manual says. Every request and answer was recorded.

## The check

Each payment had its own reference. After the load, the open holds were accepted, and every request was sent once more under its name. The record was then compared with every account's statement, from the archive and from the validators, with the closing
balances, and with the adapters' feeds and inboxes, whose cursors had been kept across the restarts.

| | First run | Second run | Third run |
|---|---|---|---|
| New binary | An earlier release build, from about c05d11eb | An optimised dev build of da627e27 | The same |
| Steps | The whole upgrade. A validator and an adapter also went back to 0.8.0 and forward again. The motion came early, and one validator was left behind. | The whole upgrade, with approvals signed offline and the adapters restarted after the activation | Only one adapter's upgrade by way of a copy, behind a proxy |
| Payments and holds | 15,362 | 8,875 | 2,528 |
| Meant to settle | 14,821 | 8,559 | 2,442 |
| Missing, or settled twice | 0 | 0 | 0 |
| Wrong balances or feed entries | 0 | 0 | 0 |
| Holds of version 4 that were accepted at the end, in version 5 | 217 | 110 | |
| Longest wait of a command | 2.1 s | 1.0 s | 0.6 s |
| Longest wait at an adapter, its restart included | 3.2 s | 1.9 s | 2.7 s |

The other holds were rejected or expired, as intended. Every second sending was reported as a repeat. `audit` passed on the validators and on the archive in the first two runs, and was not run in the third.
The validator that was left behind halted with a clear message, and voted again once it was upgraded.

The second run's chain has one refused line, an accept that was `already_accepted`. It fell within the restart of the payee's adapter, and the caller was told `settled`.
In the third run, the new adapter's inbox gave 115 messages a second time, and answering them again moved nothing.

A first attempt was thrown away before any upgrade, because our own pacs.002 named no payer for a payment without a UETR.

## What it found

| Finding | Now |
|---|---|
| The new `status` said "0 transfers a second" under load, whenever a validator of 0.8.0 answered. | It says that the rate is unknown. |
| Each run of the new command made two failed TLS handshakes with every other member's validator, which counted them as `not_admitted`. That came to 5,000 in ten minutes, and would hide real strangers. It happens when the members' certificates are known only from the chain. | The handshakes remain, but a new validator no longer counts them. One of 0.8.0 still does. |
| The manual said that an old adapter refuses upgraded banks' messages, and did not say that this begins only with the activation. | It says so. |
| For the upgrade by way of a copy, it left out the new directory, and that the other banks' adapters must be led to the copy too. | It has both. |
| It did not say that the copy's inbox repeats messages. | It says so. |

## What it did not cover

There was no pruning, bucket, rollback, second currency, Python client or fault beyond the planned restarts. No adapter or archiver of 0.8.0 ran past the activation.
