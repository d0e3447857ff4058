# A liar could claim endless strain for the network

**Found by** a model that read the code. A unit test shows the false figure. The longer wait follows from the code, and was not shown in a running network.

**How it would show.** While liars were half of the live validators, as at a start, their word was the median of how late timers are. One heartbeat could claim 71 minutes.
The backstop's wait takes 320 times that, and forgets it by a factor of e in 4 s, so a lying leader would have had about a minute without the backstop.

**Cause.** A heartbeat's `strain_us` had no limit, and the median was of the live validators, however few.

**Fix.** A claim counts for 25 ms at most, as an honest validator's own figure does. The usual strain is also never above that of the live validator ranked f + 1 from the top.
With 2f + 1 or more alive, that is the median as before.

**Test.** `a_liar_among_few_live_peers_cannot_claim_strain_for_the_network`. The fix costs nothing.
