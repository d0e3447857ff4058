# The guide's payee stopped for good at one old hold

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** After an outage, `answer_hold` failed for an unnamed hold that had long expired, and the example returned before it stored its place.

**Cause.** The example took `UnknownHold` for a passing error, and the call's documentation said to repeat it after any error.

**Fix.** The example goes on after that error, since a later row of its feed says how the hold ended. The documentation calls it final.

That left programs which had copied the old example stuck. So `answer_hold` now takes the deadline from the placing line, and searches the payee's movements outwards from it for the line that ended the hold.
It gives `UnknownHold` only if there is none, or if the search meets pruned blocks or outlasts the timeout.

**Test.** `a_payee_that_has_the_placing_line_hears_how_a_forgotten_hold_has_ended` has an accepted, a rejected and an expired hold, and one that was never placed. CI only compiles the example.

**Cost.** The answer to a forgotten hold takes some more reads, and at most one more timeout.
