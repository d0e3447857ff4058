# New disks never fetched the history after a damaged segment of its only holder

**Found by** a model that tested the operator's tools.

**How it showed.** After a recovery from one survivor that had lost an old segment, the new disks called every block from there to their snapshot `pruned`, although the survivor served them.

**Cause.** Asked from where it holds history, the survivor stepped over pruned holes only. Damage made it answer that it held nothing. So did a first commit without blocks.

**Fix.** `History::resumption` goes on to the next commit whose end it can read and prove. If damage follows the place that a peer names, the asker has it name a later one, up to eight in a row.

**Test.** `a_new_disk_gets_the_blocks_that_follow_damage_at_their_only_holder` fails without the fix. `history_that_follows_a_hole_of_its_only_holder_is_fetched` was written apart.

**Cost.** None was measured.

**Still open.** A model that tested this fix showed two remainders on processes. No cure has been tried, and each has an expected failure in `stored/turns.rs`.

- Twelve damaged commits in a row use up the eight places, and each sweep starts over. Try keeping the last named place in the peer's sweep.
- The first commit beyond the hole only shows where to begin, and is not fetched. After a catch-up it had about 320 blocks. Its own certificate could prove its start.
