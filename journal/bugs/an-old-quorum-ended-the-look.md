# A client paid on a given-up chain, although it could reach a new machine

**Found by** a model that tested the clients on real processes.

**How it showed.** Three of four old machines ran on after a recovery. The fourth address was on the standing chain, and 100 ms further away. A new command showed undone balances, and called a payment on the old chain settled.

**Cause.** The [look for recoveries](slow-new-machines-lost-to-old-ones.md) ended at a quorum of replies, since one of those would have sealed any recovery. But old machines have the same keys as those that did.

**Fix.** A look waits up to a second for every address, unless it has waited for that one in vain before.

**Test.** `a_near_quorum_of_old_machines_does_not_hide_a_distant_new_one`.

**Cost.** A new client's first answer waits for the most distant validator, and for a second if one is silent. One that refuses connections costs nothing.

## Two gaps in that fix

Models that tested it found that a running client still paid on the given-up chain in two cases.

| Cause | Fix | Test |
|---|---|---|
| Paused new machines got only a second if their connections were already open. | After an idle time, an open connection counts like a new one. | `a_client_that_was_idle_waits_for_paused_machines_to_which_it_is_still_connected` |
| An address stayed marked as silent, although nobody listened to it any more. | A question stays open there, and the mark goes when that ends in any way. | `an_address_is_waited_for_again_once_its_silence_has_ended`, and the next |

**Cost.** An idle client that is cut off from over a third of the validators waits 15 s once. It dials a silent address every 5 s. Forgetting the marks instead would have cost a second for each rare call while one validator hangs.
