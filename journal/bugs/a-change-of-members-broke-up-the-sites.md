# A change of members broke up the sites

**How it showed.** In the night on 49 machines, admitting a member raised the p99 from 0.35 s to between 2 and 5 s for the remaining 38 s of the run. A busy origin's plan had five circles before the change, and 18 after it. It still had 11 at the end.

**The cause.** A change of members threw the sites away, since the leaver may have been a hub. They were then found again from the present distances. A validator joins a site at 5 ms and leaves it only at 30, because machines under load look far apart.
So the sites that had been found on idle machines could not be found again. Each further circle costs the dealers a copy of every piece.

**The fix.** The sites stay, and one whose hub has left takes its first remaining member. `sites_outlast_a_change_of_members_on_busy_machines` tests that. The one later run [was no quicker](../measurements/the-night-of-0-9.md#the-result), so this was not the only cause.

A validator that restarts under load also begins without sites. That matters only once it leads or is a busy origin, and we have not measured it.
