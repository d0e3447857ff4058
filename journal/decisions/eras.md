# Receipts that do not grow with epochs

**Problem.** A receipt held every handoff since the genesis, about 3.9 KB each among 49. One member that rejoined every 5 s
took it past 4 MiB in 89 minutes, and each of a validator's six or seven copies of the chain of epochs grew alike. A checker also
accepted block 1,000,000 of a Raft epoch that it knew to have ended at height 1.

**Options.**

| | A receipt after 1,000 rejoins | Cost |
|---|---|---|
| Only ration rejoins | 4 MB, later | Operators' switches still pile up. |
| A certificate carries its epoch's id, and seals sign that and the header that last changed keys | As after none | 32 more bytes and a second form of `Finality` |
| **Seals are signed under `hash(era, epoch number)`** | As after none | The signature no longer names the header that began its epoch. |
| A skip list of handoffs | Logarithmic | Each link needs a certificate from the old keys anyway. |

We built the third. An era's id hashes its keys, its model and its place in the chain, and each configuration carries it. Two epochs
with one era and number exist only after a fork, or after a recovery that drops history, and a recovery therefore begins an era.
The order of leaders follows from the same hash, so the closing leader can no longer grind it, except where an era begins.

`EpochChain` itself forgets the epochs inside an era, so every holder became lean at once: engine, transport, store, snapshots,
gateway and clients. In the test of 1,001 epochs among 49, the receipt and the kept handoffs have exactly the size that they had after one.

**What we guessed wrong.**

- We meant to leave headers alone. But `verify` and `block` report the protocol, which only the dropped handoffs said. So a header of
  version 2 names its protocol, for about 9 bytes.
- A snapshot's peer may be in an earlier epoch than the newest that the downloader has learnt, whose handoff it has then forgotten. An
  offer now carries the handoff that began its own epoch.
- Bounding a header's height was not enough. Old keys could seal a fresh payment into a rival block of their own time. The header's
  time is now bounded by the handoff's, and the payment's id by the header's.
- A checkpoint at first refused the very header that it pins, which on an idle chain is the newest block.

**What is left.** Each change of keys or model still adds 5.5 KB to every later receipt. Keys are rationed to one a day for each
member, a caller can name the epoch that it knows, and a reply waits for room before it is built.

**Leaving a crash epoch** takes 41 seals. We looked for a way with 33. Whatever the scheme, 41 validators must at some time have learnt
not to join a Raft majority again, or 9 of them and 16 liars make one. Asking for that when the switch is ordered only moves the
wait, and adds a second threshold, so we kept it at the last block.
