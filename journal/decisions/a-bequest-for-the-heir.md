# A bequest for the heir

**Problem.** Two scenarios of a moving lead passed on their own seed and failed on others.

## A starved leader's going cost up to 81 ms

The limit is 80, and six seeds gave 23 to 81. The starved machine was not the cause. Origins hear of an heir only from the proposal that names it, up to 75 ms later, and then need as long again to reach it.
Whatever they sent to the old leader in that round trip waited for the second sending.

| Option | Verdict |
|---|---|
| Announce the heir a round trip early, and have origins send to both | It needs a new message, and keeps a slow leader for longer. Not built. |
| Origins send to the likely heir once the leader calls itself slow | Their opinions of the best heir differ. Not built. |
| **The old leader passes those batches on** | Eight seeds give 3 to 15 ms. |

It does so just as a relay [gathers](../../crates/consensus/engine/src/flow/gathering.rs) batches in a large network: it checks them, sends them as its own, and has the same allowance for each origin. So liars cannot get it rationed for their junk.
It stops for an origin at the first batch that it leaves out, since a later one must not overtake that. Origins still send everything again, so nothing rests on the old leader.

**What it costs.** Those batches cross one more link, which is usually within a site. The allowance is about 10 KB for each origin in 20 s among 49. That covers one move at the night's load, so a second within that time gains less.

## A planned stop named an heir that was stopping too

When the leader and five neighbours stop together, the leader names its heir before their announcements arrive. On two seeds of six it named one of them, who then had to lead for half a second.
An heir that is leaving may now make way at once, unless its own forerunner did. Liars could otherwise pass the lead to and fro, and have every origin send its batches again each time.

Validators of release 0.8.0 do not know this excuse. If most run that release, such a double move changes the view.

## The lead's moves among noisy machines

`the_lead_seldom_moves_while_all_machines_are_noisy` had been reported to fail on other seeds. On seeds 1 to 6 the lead moved one to three times, against a limit of four, so nothing was changed for it.
