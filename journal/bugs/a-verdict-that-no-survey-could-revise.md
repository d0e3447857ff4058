# A verdict that no survey could revise

**How it showed.** Seed 6 among 13 simulated validators never came to rest once its four liars had been killed. Two neighbours passed the lead back and forth every second, and four validators kept complaining. Unrelated changes of timing had led the seed there.

**The cause.** A survey needs a map of a quorum of fit validators. With exactly a quorum alive, those four could draw none. They kept their last verdict, which was that the leader was misplaced, and a transferee inherits that verdict until a new survey revises it.
We first blamed the inherited panel, but the validators that had a map found it within 1 ms of the best.

**The fix.** The verdict lapses once no map could be drawn for 2 s. The seed passes unchanged.
