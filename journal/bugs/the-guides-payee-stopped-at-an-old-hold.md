# The guide's payee stopped for good at one old hold

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** After an outage, `answer_hold` failed for an unnamed hold that had long expired, and the example returned before it stored its place.

**Cause.** The example took `UnknownHold` for a passing error, and the call's documentation said to repeat it after any error.

**Fix.** The example goes on after that error, since a later row of its feed says how the hold ended. The documentation calls it final.

**Test.** CI only compiles the example.

**Cost.** None.
