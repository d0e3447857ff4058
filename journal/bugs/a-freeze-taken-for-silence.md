# A freeze taken for silence

**How it showed.** After all 49 validators had been stopped for 3 s in the night, waits stayed at 6 to 9 s until the load ended, 10 s later. The logs showed each validator losing a quarter to a half of its links in the first 0.1 s.

**The cause.** A validator counted the time in which it had not run as its peers' silence.

- The transport closes a link after 3 s of silence. Its peers had been stopped too, so nothing lay unread.
- The engine plans only for peers that it has lately heard. The first plans after the stall left out a quarter of the validators or more, who had to fetch those batches and named their origins as withholders.
- Pieces that had waited through the stall looked lost, so every author dealt flat, and dealt again what was under way.

**The fix.** After a freeze, the transport gives each peer a second to speak. A process that keeps freezing still closes a dead link, by the 30 s for each connection. The engine leaves the frozen time out of its peers' silence, and for half a second treats its line as queueing.

`a_link_outlasts_a_freeze_of_both_its_ends` tests the transport. A unit test covers the engine's peers. The half second has no test, and the simulator's `after_a_pause` passed before these changes too.

**The gain.** With the first two parts, one run committed 99,000 writes a second where one without them had 76,000, and its waits were under a second 9 s after the stall. The two had different busy members. The target of 3 s is still missed.
