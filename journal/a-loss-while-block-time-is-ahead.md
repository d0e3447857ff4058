# A loss while block time is ahead

**Found by** a model that tested [the date of a decision](one-slow-clock-dates-a-decision.md). **It is open, and no cure has been tried.**

**How it showed.** Fast clocks on all validators had put block time an hour ahead. A payment without a name was undone and made anew, and its old bytes settled too.

**Cause.** Clients date an id by the newest block if that is ahead. A decision is dated by clocks that are right, so it lies before such ids. The rank used to be the validators' block time, which covered
them if the clocks were still fast or the backup was recent. So that fix made this worse. It stays, since the bug that it cured took one wrong clock and this takes most.

**To try.** The kept block's time is no bound, since the lost chain ran on from it for an unknown while. A client that dates an id ahead of its own clock could tie it to the era, which rests on no clock.
Or validators could keep their highest block time in the file `epochs`.

**Test.** `known_bug_a_loss_outdates_no_id_while_block_time_is_ahead`.
