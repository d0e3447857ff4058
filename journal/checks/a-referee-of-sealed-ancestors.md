# A referee of sealed ancestors, and lies against the new rules

A model that had written none of it checked [the calmer view changes](../decisions/calming-the-view-changes.md) and
[the new path for data](../decisions/a-path-that-liars-cannot-narrow.md). It found no fork and no wrong answer. It found a gap in a proof, a way for liars to
fill every line, and two causes of needless waits. All figures are from simulations, with one seed unless they say otherwise.

## Sealing ancestors is safe, but its proof had a gap

A certified proposal may now lack a prepare quorum. A validator moves its tip to a certified proposal, and so relies on a *higher* quorum. The proof took
the lowest rival quorum, and assumed that tips move only to lower ones. It now takes the rival that was the first to form.
The panel's proof needed the same change, and a reason why a certified handover has had a quorum.

| Case | Why it holds |
|---|---|
| A change of view, or a restart | The lock is raised to the descendant before any ancestor is sealed, and is on disk before a seal leaves. |
| Panels that change | The first validator to take a handover's child cannot have had a certificate that rests on that child. |
| A recovery | It builds on a validator's highest seal, and an ancestor's is lower than one that the old rule gave too. This rests on reading. |
| Release 0.8.0 beside this one | It follows certificates by the same rule, and seals less. This rests on reading. |

The rule had no test. `scenarios/ancestors.rs` now has one for a certificate without a quorum, and a seeded plot in which liars fork, seat panels and hide quorums.
The first finds a fork when ancestors are sealed without raising the lock. The second finds rival quorums when nobody waits for a handover.
All 10,000 seeds passed, of which 3,883 had a certificate by a descendant and 1,514 a narrow quorum.
The simulator passed 839 seeded, improvised and changing runs before the fixes below, 166 of them with narrow panels.

## Liars could deal the tier that an author had left out

Coding is deterministic, so whoever holds a parcel can make every piece under the author's signature. A validator sent a flat piece to all, whoever had given it that piece.
One flat piece also made it blame every relay whose flat pieces had not come. The other way round, liars could load the circles while the author dealt flat.

These are routers alone, with 16 liars at the night's load. A line has room for 2.5 bytes for each byte dealt.

| The liars | A quorum holds a batch, median in ms | The busiest line | Honest validators benched |
|---|---|---|---|
| Add the flat tier | 307, and now 82 | 3.18, and now 1.71 | 16, and now 0 |
| Are silent, and add the circles' tiers | 337, and now 154 | 2.87, and now 2.20 | 5, and now 0 |

Only the author's own flat piece now counts as a sign that it deals flat. That sign lasts for a second, so liars can still mislead for a second after flat dealing ends.

## A few dealers held up every batch

`machines_that_begin_to_lose_processor_time…` lay at its limit of 210 ms. Robbing its machines in pairs showed that the two in the origin's site caused nearly all the delay.
They are two of three dealers, and parity covers none of three, so the leader waited for the slower one. Sealing ancestors had no part in it.
An origin with so few dealers now also sends the leader a copy. Four seeds gave 208 to 218 ms before, and now 190 to 197.
That origin sends nearly twice as much, unless its line has a long queue. Sites of the night's size are not affected.

After this, the expected failure on narrow lines recovered in time on seed 0, but not on seeds 1 to 3. That issue remains, so its test now also demands that commits never stop.

## A leader without its panel stayed at a poor site

Among 19 validators, the best leader of a panel is in San Francisco. After an unexplained stall it stayed there for the wide minute, and the map still assumed a panel.
Such a leader now names an heir at once if that gains a sixth of the wait. With six liars that withhold prepares, the later p99 fell from 266 to 209 ms.
The heir may be a liar, so a smaller gain still moves nothing.

## What held

| Tried | Seen |
|---|---|
| The leader drains, is starved, or becomes 20 ms more remote | An heir at the same site, and no change of view. The slowest payment took 314 to 352 ms among 19, against 200. Among 49, draining gave 250 and remoteness 270. |
| Whoever leads becomes 12 ms more remote | An heir every 5 to 9 s, and no change of view in 35 s. The slowest payment took 532 ms. |
| The leader's planned stop | It left after 0.4 to 0.5 s |
| Liars withhold prepares, announce stops to some or all, and restart | One to five changes of view in 35 s. The slowest payment took 922 ms. |

So a move of the lead is cheap but not free: batches on their way to the old leader must be sent again.
Liars that announce stops get a stall excused, and can so cause a few more than those that only withhold. The wide time still grows with each.
