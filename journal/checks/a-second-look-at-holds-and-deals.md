# A second look at holds and deals

A model that wrote none of this code used the banking operations from the manual, on four validators as processes. It then read the
ledger and the client, and staged what it suspected. All times are from development builds on a busy machine, and each is of one run.

## What held

- On a new network, holds and deals expired while it was idle under `pbft`, `hotstuff`, `raft` and `panel`. Each hold was open across a switch.
- A network of release 0.6.0 was upgraded with a switch pending. It got two currencies by motions, 65,536 accounts by one order, a supply of 2⁶⁴ − 1,
  and a deal over that whole amount. Statements, a member's feed and an account's balances at its first 15 heights agreed, on both sides of the upgrade and of a restart.
- After 65 s, reruns still found the ends of named holds and deals. An unnamed hold was `unknown`.
- A network of release 0.6.0 that had pruned was upgraded, and its old names were imported by a motion. A hold and a deal then settled.
- On another upgraded network, which pruned after the upgrade, a validator lost its data. It downloaded a snapshot, and served the hold and the deal that were open in it.
- Deadlines, counts, ids and reason codes that were out of range got clear errors.

No run created or lost money, and no hold or deal ended twice.

## One command stopped the network

A share's id is its deal's id with the complement of the account's number mixed in. For account 4,294,967,295 that complement is zero, so
the share has the deal's own id. A join checks that all parties exist, but a cancel does not. So a cancel took the deal's record for a share,
moved it in the queue of deadlines, and then panicked on not finding it. Any holder of an account could do this with `deal cancel` and an edited deal
file. Nothing more was certified.

A deal is now malformed if a party's number is one that no account can have. That keeps the two kinds of ids apart for the ledger and for
readers alike. Checking that the parties exist in a cancel would have mended only the ledger. The model's random runs had never drawn that number.

## A member's statement read everybody's accounts

To learn which accounts a member has, the client fetched every account that had been opened since the genesis, from each witness. That was cheap while accounts were
opened one at a time. After member 1 had opened 2,097,152, the statement of member 2, with its 50 accounts, took 1.4 s in place of 0.17 s, and 0.96 s of the client's
processor. At about 45 bytes an account, one member's daily allowance of 16 million would cost each statement 12 GB from 17 witnesses.

`GetMemberAccounts` now gives the runs of one member's numbers. The same statement takes 0.43 s, and 0.08 s of the client's processor. It still makes one call for every
262,144 accounts. A client with a short genesis still fetches all the founding accounts.

## Smaller finds

| Find | What was done |
|---|---|
| The first named payment of a high account filled and hashed the table of daily names up to it. For account 98,304,007 that took 469 ms and 786 MB, within one block. | Pages that nobody has written share one page of zeros and its hashes. It takes 100 ms, and the state roots are the same. A snapshot still holds those pages, and so does a ledger that is restored from one. |
| A named last join kept a deal's end in the book, but used no daily name. One name could keep a thousand deals for good. | Every successful named join uses one. |
| Opening 16 million accounts in one proposal, a member's most for a day, takes 0.4 to 0.6 s. | Nothing. |
| One account can take all its member's room for holds and deals. Cancelling new deals does so without any money, and even if the account is frozen. | It is a known issue. A limit for each account needs the account in a deal's record, and must not hold back a bank that pays from one account. |

## Releases in a long commit

[The ledger's entry](../decisions/a-ledger-for-banks.md) left releases outside the limit on a commit's size. A commit can have 4,096 steps, and each could release 2,000 holds
of 48 bytes. That is 375 MiB, where mending took 80 MiB and `audit` 64 MiB.

| Option | Cost |
|---|---|
| Only raise the limits | A window would hold 8.2 million releases with their undo records, over three times the lines that its batches can hold. |
| Count releases in the room for uncertified batches | An empty proposal must always fit, since it is what ends a jam. |
| Fit the old limit, at about 40 releases a step | An idle network would free only 800 holds a second. |
| **At most 512 a step, and count them** | A backlog shrinks by 10,000 a second on an idle network, and not by 40,000. At 80 proposals a second it is 41,000. |

A window now has at most 2.1 million releases, which is fewer than the 2.5 million transfers that its batches can hold. What the ledger keeps to undo either
is outside the cap on buffered messages, as before. Mending and `audit` take 80 MiB, and up to 96 MiB of releases beside that. The first attempt had one limit
for both, and an existing test caught that a liar could then have a mender write more empty blocks. A liar that invents releases too can still have it write 176 MiB before it is
found out. Only the counting is tested: no commit of that length was staged.

## Three gaps that their authors had listed

`genesis check` sums each currency apart. `status` warns while the import of old names is pending. `Follower::next` returns all the blocks that one proof covers, so a loop from
release 0.6.0 fails to compile and cannot silently fall behind. The benchmark's own live replay was such a loop.
