# An adapter's feed refused kept cursors after a recovery

**Found by** a model that tested the adapter on real processes. The fix for followers of undone rival blocks had caused it.

**How it showed.** On a network that prunes, a cursor from before a recovery got `too_old` for good, although the recovery had kept its block and the index had all later entries.

**Cause.** A block before a recovery may be the rival of one that was only sealed, so the client compared the cursor with the header at its height. If that was pruned, the error became the answer.

**Fix.** The header is only one of three ways to know. The recovery names the hash of its base, and a lower block stands if it lies below those that were only sealed. The adapter also accepts a cursor whose bookmark its index has, without asking the network.
It no longer waits for a silent validator only to learn whether a pruned cursor is from another network.

**Test.** `cursors_from_before_a_loss_are_judged_although_their_blocks_are_pruned` fails with the program from before the fix.

**Cost.** If the recovery's base is pruned too, nothing shows which earlier blocks were only sealed, and their cursors count as kept, as they did in 0.7.0. A cursor at a rival of a pruned base still gets `too_old`, since no block can be named from which to go on.
A kept cursor and a rival's look alike without those blocks, and refusing both was this bug. `a_cursor_at_an_undone_rival_is_given_up_although_the_blocks_that_stand_are_pruned` is expected to fail.
