# A client paid on a given-up chain, although it could reach a new machine

**Found by** a model that tested the clients on real processes.

**How it showed.** Three of four old machines ran on after a recovery. The fourth address was on the standing chain, and 100 ms further away. A new command showed undone balances, and called a payment on the old chain settled.

**Cause.** The [look for recoveries](slow-new-machines-lost-to-old-ones.md) ended at a quorum of replies, since one of those would have sealed any recovery. But old machines have the same keys as those that did.

**Fix.** A look waits up to a second for every address, unless it has waited for that one in vain before.

**Test.** `a_near_quorum_of_old_machines_does_not_hide_a_distant_new_one`.

**Cost.** A new client's first answer waits for the most distant validator, and for a second if one is silent. One that refuses connections costs nothing.
