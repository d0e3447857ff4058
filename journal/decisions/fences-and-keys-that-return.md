# Fences that cannot repeat, and keys that return

## The problem

Two known issues of 0.8.0 paid twice. A loss could undo a raise, and the next raise could draw the same number. And an adapter's submission under an account's old key settled if
the account got that key back, after a standby had paid the same request. The standby could not raise the old key's fence, since it knew no account with that key.

Reading the code showed a third case, which no list had. A loss that undoes the raise from 7 to 8 lets the service that holds 7 pay again, because the library signs anew in each generation.

## Fences

| Option | Why not |
|---|---|
| Better numbers | Two recoveries that know nothing of each other differ only in hashes, and a number must also rise. |
| The ledger stores the generation of each raise | It is the holder's number that is stale, and not the ledger's. A submission signs its generation already. |
| A fence ends with its generation | A recovery without loss would stop every service, which it need not. |

So the fault was in the library, which carried a number into a later generation. A fence is now the number together with the generation that the last loss began, and
the library signs no generation beyond the next loss with it. The ledger then refuses it as it does any old signing. This works in version 4 too.

On a network without a loss, a fence is still the bare number, so scripts of 0.8.0 work unchanged. The cost is that JSON gives a string after a loss. The time, the rank and
the random step stay in the number, since programs of 0.8.0 on the same network rely on them.

## Keys

| Option | Why not |
|---|---|
| The adapter waits 65 s after a re-key | A cut-off adapter signs with the old key an hour later. |
| Every re-key raises the fence of both keys | A member can give its own account anybody's public key, and so could stop any service. |
| It does so only for a key without accounts | Any member can keep an account under that key. |
| No replaced key ever returns | This was the first choice. But going back after a mistaken re-key is a fair wish, and programs of 0.8.0 do it. |
| A fence covers only the accounts that had the key at its raise | It needs a field in every account, and stops a running service from paying for an account that moves to its key. |
| No submission counts under a key that its account got later | It needs no history, and was built first. Two old tests showed that a payment may be signed before its account gets a new key, as the manual says. A payer with a slow clock would have been refused too. |

What was built has two parts. A submission that is dated before its key returned is `Fenced`. That cannot stop a service that signs anew behind its old fence, so a key with a raised fence
does not return at all. A key that has lost its last account after a raise is given to no account, since a stale service could otherwise pay from that one.

The book tells a return from a new key. Its reads must follow from the order alone, which names the new key and not the old. So it notes each key that an account gets, and the first key under the
account's number. The notes go by generation, because the block of a loss gives keys without reading the book, and nothing may be written to the book twice.

## What it costs

- A payer whose clock is slow, and who has not seen the block of a return, gets `expired` for a first payment. After a return within 5 s, everybody does until those 5 s are over.
- A plain transfer compares one more time, and two within 5 s of any return.
- A re-key takes 100 to 200 bytes of the book, and has no ration. A member can already write faster through the names of its accounts.

The ledger knows nothing of keys that were replaced before version 5. Such a key can still return if its fence was never raised, or if other accounts share it. In the second case an adapter that has run since
before the replacement can sign with it, which matters only beside a standby that knows none of those other accounts.

[A later check](../checks/version-5-for-payers.md) narrowed that case and listed the rest as a known issue. It also made a fence a string in JSON before a loss too.

## Shared keys from before version 5

That known issue was later ended. Barring every move to a fenced key had been rejected, since no account could then move to a running adapter. But only a service whose fence is from before the activation can be stale in this way.
So the book of an upgraded network notes each key's first raise in version 5, and no account gets a fenced key without that note. The adapter forgets which account has which key at its first such raise.

Comparing the fence's number with the time of the activation would have needed no note. But programs may choose their own numbers, so that would have barred some keys for good and let others pass.
The cost is one note for each fenced key, and one restart of a service before the first account is moved to its key. The former expected failure now demands `weak_key`, and that the stale payment stays out after the raise too.

## Programs that sign their own bytes

A rollback that undoes the raise from 7 to 8 still lets such a program pay behind 7, if it signs the new generation without raising its fence again. `known_bug_a_rollback_brings_back_a_fence_for_a_program_that_signs_its_own_bytes` shows it.
A later version could have a rollback add a large step, drawn from its hash, to every raised fence. That has not been tried. Adapters would have to tell that step from a rival's raise, and a key whose first raise was undone would stay open.
