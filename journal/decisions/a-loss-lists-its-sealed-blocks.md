# A loss lists the blocks that were only sealed

**The problem.** A loss must build on the highest seal of any backup, since that block may have receipts. But the lost chain may have dropped it after a change of leader, and certified a rival. The recovery's header names only its parent, so
[a rival two or more blocks below it](../bugs/a-recovery-on-a-sealed-rival.md) passed every check. Three expected failures showed it for mending, archives and stored bookmarks.

**The choice.** A loss of version 5 records its last certified block, and the hashes of up to 128 above it. `EpochChain::standing_at` answers from that, and every check of a header, a seal or a bookmark asks it. A sealed block beyond the 128 counts only by its ancestry.
The drafter takes the hashes from the validators' sealed headers, which lead down from the base, so a liar adds none. `show` checks the list, and each validator compares it with the blocks that it has executed.

## Options

| Option | Result |
|---|---|
| Demand an ancestry for every block below a loss | It refuses every true stored receipt. |
| Have the ledger compute the list | Its state holds only peaks, and it cannot know what had a certificate. |
| Put the list into `Loss` | The era's id hashes that, and readers of 0.8.0 would fail to decode it. An even extension is ignored by them. |
| List for recoveries without loss too | All such decisions on one base must make one block, and drafters may see different certificates. They also state that no rival has one. |
| Have a second loss record the lowest certified height of those that it supersedes | This was the plan. It fails if the second loss knows nothing of the first, and with pruned history it sends back followers whose blocks stand. |
| Put each recovery's base and certified height into the bookmark | We chose this. It needs nothing from the second loss, and is exact whenever both losses keep the base. |

We had believed that a longer bookmark would be misread by the last release. But 16 more bytes at the end with the top bit of the height set pass for a recovery far ahead, which changes nothing. The real 0.8.0 resumed from such a bookmark, on a network without a recovery.

We first missed the follower that stops on a sealed block, before the recovery's own. Its bookmark named no recovery, and `confirm` called its undone block standing. So a bookmark also holds the base of a loss that alone has made its block final.

An archive may hold a standing block under a rival's certificate alone, and lack the base. Its proof is then the list itself: a finality without signatures, in a receipt that carries the loss's handoff. Only `Finality::check` takes that form. Commits still need signatures, since nothing else covers their proposals.

## The true kept height

A follower that has read beyond the base holds one hash, of a block that nobody else has any more. It cannot tell whether its chain ran through the sealed blocks or through their rivals, so it goes back to the certified one. The list makes the answer exact for a bookmark of a listed block,
of the first rival, and of a superseded loss whose base stands. It also needs no read of pruned blocks now, and no validator can lower it.

We looked for an exact answer in all cases, and these failed:

- **The parent's hash in the bookmark** makes the expected failure pass, but only because that follower is one block beyond the base.
- **The peaks of the ancestry** show the chain only at the heights where mountains end.
- **A memory of recent hashes** does not survive a restart, and an account's feed skips most blocks. A backup of an hour lies some 250,000 blocks back.
- **Building on the certified block** gives up receipts that a backup could have kept, and its sealers refuse that.

No bookmark of bounded size can do it. The backups may end at any height h, with a sealed block that either is the follower's or is not. The standing chain tells only the blocks up to h. So the bookmark must answer one bit about any height, given all earlier ones.
That is the augmented index problem, which takes space in proportion to the number of blocks. A program that keeps the bookmark of each row can resume from any of them, and so learns exactly which of its rows up to the base stand.

## What it costs

The loss's header grows by 54 bytes and 32 for each sealed block, and later receipts hold that header. The salvage has 4,160 bytes less. A bookmark of 0.8.0 that has passed a superseded recovery goes back to the last shared one, and so does a follower of a superseded loss from before version 5,
unless its base is known to stand. That may be further than history reaches, but the other choice was a wrong book.

Losses from before version 5 have no list, and the members' activation cannot supply one where those blocks are pruned. Mending below them would need a proof of ancestry for every commit. They keep two expected failures.

## A check by a model that did not write this

The list did its job against three real sealed blocks, whose rivals had receipts, and against a second loss that returned to those rivals. The argument about the true kept height holds: the blocks that could prove a hash are the lost ones,
so no cryptography shortens the bookmark. We saw no further way, there or for losses from before version 5.

The form without signatures had two faults, and both are fixed. Every client took it from a validator, so a liar could make it save a receipt that failed offline. Only archives and saved receipts may use it now.
And the archive gave a listed block no ancestry, so the receipt of a loss's base failed under any checkpoint with newer keys. It now gives the ancestry where it has the blocks, and leaves the signatures out where it has not.
