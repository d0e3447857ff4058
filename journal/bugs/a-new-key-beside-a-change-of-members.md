# A new validator key beside a change of members stalled the network

**Found by** a model that tested release 0.7.0.

**How it showed.** One epoch began with a newcomer and with a new key. Neither validator voted yet, so three of five were left.

**Cause.** Each command counted the voters before the other's order was in a block.

**Fix.** In version 4, a member's own new key is `too_soon` while a change of members waits, unless it accepts a stall. A change of members is `too_soon` while another member's key waits. A leaver's own key does not count, or it could put off its retirement.

**Tests.** `a_new_validator_key_waits_for_a_change_of_members` was an expected failure until then. `a_change_of_members_waits_for_the_new_validator_key_of_any_member_but_the_leaver` is new.

**Wrong guess.** The design also barred new keys while an exit from `raft` is pending. That can last for days, and a leaked key cannot wait so long.

**Cost.** The refused order must be given again some seconds later.
