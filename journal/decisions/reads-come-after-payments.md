# Reads come after payments

## The problem

The night has 200,000 reads a second. Two validators get about 80,000 each, while they also take 40,000 writes.

- A look-up by id read its block from the log, decoded it and hashed its tree, every time. That took about 1.5 ms in a full block.
- Only proved balances shared their requests, and those went to whichever validator the first call preferred. Every other read was a gRPC call of
  its own, on the thread that also answers payments.
- All reads shared one quota, first come, first served, and ran at a higher priority than signature checks.

## The roofline

These are estimates, at 0.1 µs for a cache miss.

| Read | What cannot be avoided | Time | Bytes |
|---|---|---|---|
| A balance on trust | Three cells, and a search of the uncommitted blocks' undo records | 0.5 µs | 50 |
| A status on trust | Two hash probes | 0.8 µs | 15 |
| A proved balance | About 30 nodes | 4 µs | 3,000 |
| A proved status | An entry and 11 nodes | 2 µs | 550 |

The night's mix thus needs about 0.9 µs a read, which is 0.07 cores and 130 Mbit/s at a busy validator.

## What was measured

The machine was shared, and other work kept its load average between 60 and 120 on 32 cores. So processor times count, and waits hardly do.
Each row is one run of `bench --night` for 8 s, with one validator on two cores and 20 million accounts. No answer was wrong.

| Build | Blocks a second | Reads a second, offered | Validator, µs a read | Client, µs a read |
|---|---|---|---|---|
| Before | Unpaced | 4,000 | About 135 | 66 |
| Shared requests and the cache, at niceness 15 | About 600 | 40,000, of which 23,000 were served | About 13 | 11 |
| Also loading ahead, at niceness 10 | About 65 | 80,000, all served | 4.6 | 8.0 |

The last row changes the pace of blocks too, to about that of 49 validators. The threads' own times separate some of the gains:

| Change | What it gains by itself |
|---|---|
| Shared requests | The thread of the connections fell from about 53 µs a read to 5. |
| The cache of blocks | The threads that read the disk and the ledger fell from 83 µs a read to 7. Fewer switches of threads are part of that. |
| Moving connections that only read | The thread that answers payments took 0.8 s beside 640,000 reads, where it had taken 2.7 s beside 32,000. |
| One proof for many accounts | By count, 30 cold accounts among 300 million take 3.1 KB each, where they took 3.8 KB. Their paths part after two or three of twelve levels. |

Of the last row's 4.6 µs, the connections' thread takes 2.7, the ledger's 1.3 and the loading of blocks 0.6. That is five times the roofline. The largest
items in the profile are switches of threads, and then cache misses in the hash tables. Larger requests cost less: on one core, beside 25,000 writes a
second, a validator served 180,000 to 199,000 reads a second in the four best of nine runs, and 33,000 in the worst.

With 300 million accounts, one validator on two cores served 80,000 reads a second for 14 s beside 20,000 writes, at a p99 of 199 ms. A read cost it 6.1 µs,
and the client 7.9. Seven validators on three cores with `wan5.toml` served 39,000 a second, at a median of 264 ms and a p99 of 791, but the client itself
was up to 233 ms late. So the night's p99 is not measured.

A request costs the client far more than a read does. With 5,000 reads a second spread over 25 validators, it spent 50 µs on each.

**What a flood adds to the writes' p99 is not known.** Those nine runs were to show it. The table gives the writes' p99 in ms before the flood and during it.

| Niceness of reads | First run | Second | Third |
|---|---|---|---|
| 0 | 127, 278 | 56, 81 | 43, 36 |
| 10 | 45, 325 | 46, 68 | 39, 33 |
| 19 | 98, 55 | 39, 180 | 45, 138 |

The noise is larger than any effect. The first try, at niceness 15, starved beside other work at niceness 10. So 10 was chosen by reasoning:
it is below the signature checks at 5, and leaves reads a tenth of a contended core.

## Decisions

- **The connection moves, and not the call.** TLS and HTTP/2 belong to a connection, and a thread cannot raise its priority again. A second port
  would have needed every client and every firewall to change. A connection starts among the payers, so a failover never waits behind a flood.
  A client that reads heavily on a connection on which it has submitted keeps the normal priority for that connection's framing.
- **The ledger is read at the normal priority.** Execution waits for the lock's holder, so that thread must not be the first to lose its core. It lets go
  every 0.1 ms. It takes about a quarter of the reads' time, and only the low priority of the thread that feeds it holds it back.
- **The cache fills on demand.** Keeping every commit would cost each validator about 270 MB for ten seconds of the night, asked or not.
  Outcomes take a quarter of the memory of entries and trees, so they are kept apart, and reach further back. Look-ups that are spread evenly over a whole
  minute of the night would miss often, and were not tried.
- **Certificates are fetched only for unknown blocks.** The ids of one request lie in as many blocks, and a certificate is four times an inclusion.
  The second call runs while the proof of freshness is on its way.
- **Trust goes to one validator.** A read that skips proofs fails over like any other, but the stand-in may be a liar, and so must prove its answer.
- **A read on trust still waits for a quorum's attestations,** since a validator that is behind must say so.
- **`Pending` and `Expired` differ.** `Expired` takes a header past the id's window, and after that a search by f + 1 validators.

## Not done

- **Attestations stay on the consensus thread.** When all of 25 validators probed, that thread took 0.82 s in 8 s, against 0.44 s without reads.
  The kernel had 41% of it, and the profile's first lines were wake-ups. By count, signing and checking take under 2% of a core among 49, and another
  thread would add a wake-up for each. The 3,500 small frames a second may cost more than that where datagrams are dear.
- **The holder's half of a proof stays.** It shows the held amount, the currency and whether the account is frozen. Only a table that puts the holder
  beside the balance would save it.
- **A member's `credits` and `statement` remain slower than in 0.6.0.** For 250,000 rows, a build without link-time optimisation took 0.23 to 0.36 s of
  processor time for `credits`, against the release's 0.11 to 0.14, and 0.38 to 0.43 s for `statement`, against 0.24 to 0.26. Finding a statement's accounts
  by hash then saved 7% in four alternating runs. The rest of both profiles is flat: new memory, copies of rows, and CSV.
