# Holes that peers can fill only in part

**Problem.** Five expected failures concerned the mender. Three had one cause: it did without a peer before that peer had shown all that it holds.

| How it showed | Fix |
|---|---|
| A peer that lacked the first damaged commit was no rival for the rest, so a liar had 381 steps stored as one commit. | It names a later place within damage, as within a gap, and is excused only after that. |
| The two minutes for rivals passed while 16 liars used their leads. | The wait also lasts a whole round of leads. |
| After eight places from which it sent nothing, a damaged holder began again at the first. | Its next lead goes on from the last. |

The fourth was that 17 peers had to send a commit of two full proposals, only to show that they held no shorter one. Now the sender waits for up to a second, while all peers are asked for the certificate at which that commit ends.
It may go on to the nearest end that they name, if it has not passed that, and at least f have named one within 64 steps. The commit is fetched once. No message is new.

**A wrong guess.** At first a peer could name places for its whole lead. A liar that serves nothing then took 10 s of each round, and peers that lack everything were excused late. Two older tests caught both.

**Weighed and not built.** Such certificates could cut every commit, and replace the allowances altogether. But a distant end may only mean that its peer has pruned, so it vouches for nothing.

**The first commit after the only holder's hole** was not fetched, since nobody holds a certificate or a time of the place before it. The holder is now asked for that place last, and the commit proves it. The patch takes the time of its
first block, which errs towards `Pruned`. A first try sent the place as a second reply, and a test of bounded replies refused that. Test: `the_first_commit_after_a_holders_hole_is_fetched`.

At first that worked for gaps, and not for the asker's own damage, whose end is not known. A holder that names a place beyond the damage is now asked for its edge too, and that place is used if it names none within the damage.
`the_first_commit_after_a_holders_hole_mends_damage_that_began_in_the_same_place` failed before that. It costs one more question for each place that lies beyond the damage.

**Left.** A holder with more than eight unreadable commits in a row at the start of the asker's *damage* is still excused there.
