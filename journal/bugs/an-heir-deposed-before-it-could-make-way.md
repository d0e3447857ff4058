# An heir that was deposed before it could make way

**Problem.** The scenario `the_lead_seldom_moves_while_all_machines_are_noisy` failed once new networks began in version 5. No rule had changed, but another genesis gives another order of leaders.
A leader made way for an heir at 9.01 s, and the heir's own machine then turned noisy. At 9.77 s the others deposed it by a change of view.

**Cause.** An honest heir leads for a second before it names another. But the others gave it only half a second more than its predecessor had left, or 0.8 s if it was slow. So it could not leave in the cheap way.

**Fix.** The first heir is spared those two complaints until its least term is over, and for the time of two more surveys. A further heir is spared only once a leader has been found well placed in between, or liars could pass the lead around for ever.
Deadlines, absence and the backstop are untouched.

**What it did not cure.** We ran the scenario on seeds 0 to 12. Seed 0, which is the test's, now has three heirs and no change of view. The other twelve have the same counts as before, and two of them fail.
Seed 1 changes its leader seven times. Seed 2 changes the view when a panel stalls just as the lead passes on, which is the known issue of needless view changes among starved machines.

**What liars gain.** A model that did not write the fix read it, and ran no attack. Up to 64 validators or so, a badly placed heir now leads for about 1.5 s where it led for 0.7 s. A well-placed accomplice renews that, as it renewed the shorter time.
So liars can raise the share of time in which the leader is badly placed. Every deadline and the backstop still bind that leader, so the bound on delay is the same.

**Not chosen.** A shorter term for heirs would do too, but each heir is sent all waiting batches again.
