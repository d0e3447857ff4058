# A ledger for banks, and for 300 million accounts

## The problem

Version 2's ledger had one operation, one currency and room for 33 million accounts. With its limit raised, 300 million accounts took 20 GB, and
most of that was a copy of the key in each account. Banks need holds, deals, linked lines and issuers. All of that had to be provable against
the state root, undoable for rival proposals, and no slower for plain payments.

## What was chosen

**Every large part of the state is a table of fixed-size cells.** The balances already were, with undo, proofs at recent heights and snapshots.
Keys, reserves and holds add only a list of free cells. Every index, deadline queue and member's count is worked out from the cells, by the same
function that follows an undo. A failed linked group takes back the open block's writes through it too, so no operation has undo code of its own,
apart from the supply.

**The ledger moves money only by a line's postings,** which is what statements and old balances read. The test model moves each amount by hand, so
the two check each other.

These options were weighed on paper, and only the last of each was built:

| Question | Option | Why not, or why |
|---|---|---|
| Where `held` lives | A column beside the balances | 2.8 GB at 300 million accounts, nearly all zeros |
| | Sparse pages | Scattered holds soon touch every page |
| | A persistent Merkle trie | An allocation and a hash for each level of each write |
| | The holder's cell points to a reserve, which points to the key | No index and no proof of absence. The holders' table now changes with a first or last hold. |
| Where a fence lives | In the account | A service with a million accounts would raise a million fences |
| | In the key's cell, which then stays for good | It also holds for accounts that get the key later |
| A named hold's end | Execution reads it from the book | A look at the disk for every accept |
| | Only reads do | A late accept says `unknown_hold`, which claims nothing |
| The idle network's block | Gateways send a void submission | All 49 would, and it is junk |
| | The header has the next deadline | It uses the leader's duty that a pending switch already has |
| Sharing the room for holds | First come, up to the pool | One member can park holds in all of it for a month |
| | No more than stays free, and long holds apart | The next member still finds room |

The first version freed up to 2,000 holds in every proposal. A busy network makes hundreds of proposals a second, so a backlog would have taken
about a core, and a leader could have made a huge commit of empty proposals. Releases are now paced by block time, at 50,000 a second. That narrows
the second case and does not close it: a commit of over 800 steps with 2,000 releases each would be longer than a validator takes when it mends
its history. It needs 1.6 million overdue holds and over 30 s of block time without a certificate. It has not been reproduced.

## Speed

One thread of an AMD EPYC, on a machine whose load average was 17 to 77. Runs differ by 20%, so the old and the new ledger ran at the same time,
and swapped cores between runs. The figures are thousands of lines a second, with 2 million accounts.

| Plain transfers | 0.6.0 | Version 3 |
|---|---|---|
| One to a submission, 250 to a block | 743, 755, 920 | 857, 794, 970 |
| One to a submission, at 300,000/s | 752, 873, 780 | 774, 867, 913 |
| 100 to a submission | 3,342, 3,192, 3,849 | 3,609, 3,183, 4,290 |

The first build was 11% and 7% slower than 0.6.0 on the last two rows. A key is now one more cache miss, and each list has a tree of its lines.
These changes won that back. They were measured together, in single runs, so the table gives what the profile had shown for each.

| Change | Evidence |
|---|---|
| Hash the lines, nodes and heads of many lists together | Lists of two lines went from 616 to 1,097 |
| Load the places of forgotten ids together before dropping them | 9% of the samples of single transfers |
| Postings as an array, and not a chain of iterators | 4% of the samples of holds |
| Work out and load the records of a whole window of submissions, and put entries of three blocks in the lanes | Single holds and accepts went from 381 to 500, but three later runs gave 319 to 385, so no gain is shown |

Cost of a line, as a multiple of a plain one in submissions of the same size. The first figure is from a run by itself, and the others ran beside the
trial of 300 million accounts.

| Line | Singly | 100 to a submission |
|---|---|---|
| Linked (two, where the others are single) | 1.07; 1.11, 1.03, 0.96 | 1.03; 1.00, 1.11, 1.10 |
| A hold or its accept, on average, with forgetting | 1.4; 2.4, 1.7, 1.9 | 1.9; 2.5, 2.5, 2.2 |
| A hold together with its release | 2.3; 3.5, 2.5, 2.8 | 4.8; 4.7, 5.8, 4.2 |

**The aim of twice a plain line is missed for holds when memory is busy.** Two million records and their index are far beyond the cache. A release
costs about 1 µs even in bulk, because each is an entry of its own. That keeps one payer's releases out of another's receipts.

## What it costs

- With a key for each account, 2 million accounts take 255 MB where they took 144 MB, and 0.3 to 0.8 s to set up where they took 0.04 to 0.35 s.
- 300 million accounts under 1,000 keys take 6.6 GB, and 24 s to set up. The tables, trees and spare pages add up to 5.9 GB. The rest is probably
  the allocator's rounding of 64 KiB pages. One validator founded such a network in 30 s, paid from its last account and proved the balance.
- At that size, a snapshot made the next blocks copy 1.4 GB, and the slowest took 30 ms. Copy-on-write has not been replaced.
- An account's proof has three or four leaves where it had two, so 1,000 proofs can pass 4 MiB.
- The ledger's source grew from 3,705 lines to 5,497, with the new rules for names and without those of versions 1 and 2.
