# Institutions on the chain

## The problem

In a trial of 0.8.0, admitting a bank took five seconds, but every adapter had to restart to read a new `directory.toml`. That file is unsigned, and one wrong digit in it paid 500 euros to
another bank for good. A payee whose adapter was down cost each payment ten seconds and a hold. And two adapters of one bank with different keys could each pay the same `TxId`, since a fence belongs to a key.

## Which institution an account has

Every fenced line needs its actor's institution, and a feed for each institution will need the payee's too. So the number must be in the holder's cell, which a payment reads anyway.

| Option | Verdict |
|---|---|
| Runs of account numbers in the record | Accounts that are opened one by one make millions of runs, and each look-up would miss the cache. |
| A number in the key's cell | Any member can open an account under any key, and a payee's key is not read. |
| The institution's number in place of the member's | The first plan. Every proof, feed and statement would have needed the records to find the member, and "no block changes an account's member" would have ended. |
| Twelve spare bits beside the member | **Chosen.** A member needs only ten of its 16 bits, and the flags had six free. No reader of a member changed. |

The cost is that all of an institution's accounts have one member for life, even under a new sponsor. At first they froze when that member retired. Now it is the sponsor of the day that counts.
A bank with a former account at another member cannot be enrolled, and neither can two banks that have shared one.

## The one fence

The fence is in the record, and a raise hashes one page of 16 records. A table of its own would need proofs, undo records and pieces of a snapshot, which a fence does not justify.
An account's proof still gives its key's fence, and the client reads the record beside it.

- The fences lie in a range of their own, which no key can enter once there are institutions. So a line that signed a key's fence stays fenced off for good, and a replay can tell the two kinds of raise apart from the block alone.
- A thief can raise a key's fence to the highest number, and the cure is a new key. An institution cannot get a new fence, so a raise may be at most a day ahead of block time. The design had missed that.
- The opening looks to a running adapter like a successor's raise. It has one fixed number, which the adapter reads as "never raised", and so it begins a new tenure by itself.
- The engine excuses a fenced submission only if that key's fence has just been raised. An institution's raise names one key and fences all, so it would have had honest validators charged for junk. It now excuses all keys for that moment.
- Signing off and on are raises to the two lowest numbers of the range, since releases before this one can read no new kind of order by an account.

## How fresh an adapter's records must be

Fetching the records before each payment would add a read to it. But their lists only grow, so old records never accept what new ones refuse, apart from a sign-off and a replaced account, which are harmless for a moment.
So the adapter follows the headers that its feed brings, and takes a fresh look only before it refuses something, begins a tenure or reads its index afresh.

A record that lacks a part of the file's history is not merged with the file. The merge would be right at this adapter, but a standby without the file would pay again. The adapter holds up the bank's new payments and says what is missing.

## What it costs

Four ledgers of 20 million accounts took turns at the night's load of the ledger's `speed` example, on a busy machine, twice. Two had no registry, and took 2.11 to 2.20 µs to decide a submission.
With the 1,000 busiest accounts each in an open institution, it took 2.12 and 2.21 µs. With 1,000 restricted accounts as well, it took 2.35 and 2.43 µs, since every line then searches their list.
That is 0.024 cores at 100,000 lines a second. The lines signed no fence.

Two running adapters followed 998 enrolments in 28 s. An idle one then took 0.18 cores, since each bank's empty queues of reminders were read every second. It now takes 0.008.

## What was left out

- After a loss a record was to wait for a new post. It waits for its sponsor's `member resume` instead, which says the same and needs no further state.
- The Python client has a bank's calls, but none of the overseer's or a sponsor's.
- Certificates and [private reads](private-reads-for-institutions.md) came later.
- 4,096 institutions were planned. The limit is 2,000, so that the largest possible registry, of about 4.8 MB, fits one reply.
