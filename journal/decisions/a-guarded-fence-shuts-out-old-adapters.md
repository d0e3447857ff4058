# A guarded fence shuts out old adapters

## The problem

Version 5 gives ISO 20022 messages [a new digest](what-a-digest-shows.md), and the manual said to upgrade every adapter first. Nothing enforced that.
With the real program of 0.8.0, a forgotten standby took over as usual, and called itself ready. It answered the repeat of every settled message with
`RJCT AM05`. It also paid a `TxId` of 500.00 a second time, where the bank had a former BIC and no other adapter was up to say so.

That program cannot be changed, so the chain must stop it. Without a tenure it answers `PDNG` to all that it cannot confirm, and a tenure needs a raise of each key's fence.

## The options

| Option | Verdict |
|---|---|
| An extension that old clients must understand | It stops every program of 0.8.0, although the others are right in version 5. |
| A newer format of the adapter's database | It stops a step back on the same folder, but no standby. |
| Keep the old digest | Other terms would pass for the same once in 16 million times for good, and no standby could fetch a summary. |
| Put the fence near the highest number | The old library saturates, so it would win that raise, and nobody could ever raise the fence again. |
| Demand a remainder that the old library never leaves | It can leave any, after enough recoveries. |
| Demand a longer step than the old library takes, in a range that no program uses | **Chosen.** It needs no new state and no new kind of order. |

The old library adds at most 1,245,202 to a fence that is ahead of the time. So a fence from 2^52 to below 2^53 takes a step of over 1,250,000. An adapter
with a directory raises its fences into that range in version 5. One that has run since version 4 begins a new tenure before its first new digest.

## The first second

That left an old adapter that still runs when a new one takes over. It looks at its fences once a second, and said `AM05` to a repeat within that second
in two of two tries. A new adapter that has replaced an unguarded fence therefore signs no new digest for five seconds. One that was upgraded before the activation does not wait.

This part rests on time. An old adapter that cannot read its fence for five seconds, but can read new blocks, could still reject a repeat. It cannot pay it.
Pausing the old process did not bring that about in two tries, since it noticed its successor first.

## What it costs

- The ledger has a rule whose only purpose is an earlier release.
- `fence raise` of 0.8.0 gets `lapsed` for such an adapter's key, and so does a program that adds 1 by itself.
- Quick raises take a guarded fence about 1.9 s ahead of the time each, where others gain 0.6 s. After a loss that undoes several of them, an adapter may
  take its keys back from a successor. That costs a failover, and no payment.
- An old adapter at another member still refuses the new messages. Its answers stay true: a pacs.008 expires, and the other messages are listed as missing.
