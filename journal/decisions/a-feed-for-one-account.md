# A feed for one account

## The problem

`credits` read every block, whoever it followed. Nine credits among a million payments took 2.4 s in the command and 33 s in Python.
Feeds and statements also knew only plain transfers, and took any line that succeeded for a payment. With holds, anyone could then have
made a payee book a credit by placing a hold and letting it expire.

## What a row is

The ledger moves money only by `LineRef::postings`. `LineRef::effects` sorts each posting into a debit, a credit, a hold or a release, and
adds a notice or a refusal for a line that names an account without moving its money. The gateway's movements, their digest, both feeds and
the statement all use that one function.

We removed `Movement::transfer` and `Content::transfers`. Keeping them would have let an old program compile, and credit the amount of a hold.
The gRPC `Movement` keeps its meaning: a follower that adds up what is `settled` still comes to the right sum, which a test checks.

## Options for the feed

| Option | Why not, or why |
|---|---|
| Whole blocks | It needs nobody's word, but costs the network's traffic. It stays for members, and for a client that reaches one validator. |
| One validator's filtered stream | A liar can leave a credit out. |
| That stream, checked against the balance | A liar can leave out a credit and a debit of the same amount, and any notice. |
| That stream, with its digest signed by f + 1 | Chosen. Statements did this already, so both now share one pager. |

The feed must also know how far the chain reaches. `GetHeightAt` and `latest_header` both need a voting quorum, so a feed would have stopped
short of final blocks in a stall. Each reply of the stream now carries the validator's height as a hint, and a certified header confirms it.

## Numbers

Four validators and the command shared four cores of a busy machine. These are three alternating runs of release builds, in seconds.

| Read | Whole blocks | By account |
|---|---|---|
| Nine credits among 1,020,000 payments, each signed by itself, in 17,088 blocks | 3.58, 4.14, 3.45 (`--validator 0`) | 0.055, 0.055, 0.058 |
| Nine credits in a file of a million lines, in 507 blocks | 0.079, 0.070, 0.061 (0.6.0) | 0.029, 0.022, 0.025 |

| Read | 0.6.0 | Now |
|---|---|---|
| A statement of 125,000 rows | 0.225, 0.220, 0.233 | 0.265, 0.250, 0.259 |
| A member's 250,000 credits in that file | 0.195, 0.200, 0.223 | 0.402, 0.385, 0.380 |

## What it costs

- A member's feed of long files takes twice the time. Its rows have eight more columns, and are now owned values. [Profiling](../measurements/what-version-3-costs-a-plain-transfer.md) later won back a part.
- By count, a new credit takes about three more round trips to reach an account's feed than a follower of whole blocks. That is not measured on a wide area network.
- Each stretch asks f + 1 validators for a digest, and each reads the blocks that its index has not reached. A quiet account on a busy network does so once a second.
  A bank with many accounts should follow the member, and not each account.
