# Three rival files can all lose

**Found by** a model that [raced three files](../checks/a-third-reading.md) under one name, each of which shared one payer with the next.

**How it shows.** Each is second at one payer, and says `conflict`. Nothing is paid, and a new name for each is safe.

**Why no client can mend it.** A file that is second at a payer sees just what it would see if that rival were the only one, and about to pay. It does not know the rival's other payers.
So it must not pay, and all three are in that position. A file could pay once its rival had withdrawn on the chain. But each has proof of its loss as soon as the others do, so all would withdraw.
If losers waited for withdrawals instead, `conflict` would no longer be final for two rivals, although a user takes a new name on that word.

**Why the ledger does not.** It would have to take all of a file's claims in one step. Those are signed by many keys, and can fill hundreds of blocks.

**Test.** `one_of_three_rivals_in_a_ring_pays` is expected to fail.
