# Private reads for institutions

## The problem

An institution read the chain with its sponsor's certificate, and so could read every payment of every bank. Two things stood in the way of giving it less.
A proof of a balance, a line or an outcome shows its neighbours in the tree. And an adapter must know that it has missed no payment, which it learnt by reading everything of its member.

## Proving that a feed is complete

| Option | Verdict |
|---|---|
| A running hash for each institution, in the state | The plan. It costs an idle bank nothing. But the state can be proved for only a few seconds, and an adapter reads its past in stretches, backwards. Each stretch would have had to be held unverified up to the tip, or be vouched for by a third of the validators. The table would also have needed undo records, deltas and pieces of a snapshot. |
| The same, with a table kept for each block | That is the next option with more state. |
| A tree in each block, with one salted leaf for each institution | **Chosen.** Its root is in the header, so one observer can prove any block that it stores. It adds nothing to the state, so a loss, a restart and a prune needed no new code. |

An institution without rows has a leaf too, and every leaf is salted afresh in each block. Without that a path would show when a neighbour is paid, and a small payment could be guessed from its hash.
The price is about 0.7 KB for each block and follower, even for an idle bank.

The executor only notes each account's institution, from a cell that it has read anyway. The rows are sorted and hashed in the hasher's stage. Blocks up to an institution's opening have no rows of its, so those come from witnesses.

## Reads without neighbours

An institution gets no path through the state or a batch. Accounts, holds and outcomes are answered by a third of the validators, who sign the answer, and an observer only carries their signatures.
That uses the witnessed reads that old heights already had. It costs 17 signatures a read among 49 validators. Salting every leaf of the state would have cost every payment instead.

The question itself names the institution, so a validator that is asked through an observer applies the same rule as one that is asked directly.

## One rule for each call

Institutions are served by a second implementation of the whole service, which has no default methods. So a new call does not compile until somebody has decided what an institution gets from it.
A filter in front of the one service was shorter, but would have let a new call through. On the day that this was built, two new kinds of read arrived as *fields* of old calls, which the compiler does not catch. Both got rules by hand.

The feed is a long poll and not a stream, since the poll already had retries, a choice of source and a proof of freshness.

## What was promised less

Records, restrictions and a recovery's decision are visible to every institution. Salting them was possible, but each bank needs the others' records to pay them.
An institution has no list of accounts by member, no feed of movements and no member's statement.

## What it costs

Each figure is from one run on a very busy machine.

**Hashing.** The ledger's `speed` example ran the night's load on 20 million accounts. With 1,000 institutions, hashing took 0.164 cores instead of 0.122, and deciding 0.225 instead of 0.222.
That is 1.4% of the 3.25 cores that a validator's machine uses in the night. The limit was 3%.

**Feeds.** The `institution_feeds` example had 1,000 institutions follow three observers over TLS, while four validators settled 20,000 transfers a second in about 180 blocks.
Fifty used the whole client. The others made the same calls but checked no signatures, and waited within 3 ms as long. A wait runs from when the first follower had the block, so it leaves out the block's way to the observers.

| Servers | Delays | Median | p99 | Worst follower's p99 | Cores for each observer |
|---|---|---|---|---|---|
| Release, without LTO | None | 17 ms | 65 ms | 81 ms | 1.8 |
| Release, without LTO | `wan5.toml` | 68 ms | 143 ms | 149 ms | 1.2 |
| Test build | None | 23 ms | 92 ms | 110 ms | 1.8 |
| Test build | `wan5.toml` | 64 ms | 124 ms | 134 ms | 1.7 |

**So the aim of 100 ms at the p99 is missed across regions.** The likely cause is that each poll brings a fresh proof that the chain stands, which takes a round trip to a quorum, and a block that comes meanwhile waits for the next poll.
Two overlapping polls, or a stream with its proofs beside it, should shorten that. Neither was tried.

## What the tests found

- The adapter read a stretch of its past in a loop that never yielded, once the rows came from memory.
- An adapter on a test network signed with default keys that named other banks' accounts, which its certificate may not read. It now takes them from its record.
- An institution's accounts froze when its first sponsor retired, even under a new one. They now follow the sponsor of the day.
