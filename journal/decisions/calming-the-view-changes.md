# Calming the view changes

**Problem.** Among 16 liars at the night's load, release 0.8.0 changed the view every 2.5 s, and in its collapses half of all bytes committed nothing. Nobody knew the reasons or the causes.

**Result.** Both are now metrics. In the simulator, a third of liars cause one change of view when they first stall the panel, and seldom another. The p99 still passes 500 ms in the seconds in which they begin, and for as long as relays fail.

The figures are from the simulator's example `night`, with one seed each. It has two busy members that deal, on `wan5.toml`. It carries a fourteenth of the night's bytes, and charges that much more for each. So it does not fill the pools or the pipeline.

## What changed the view

These runs had 19 validators, six liars and an honest first leader. Each cell gives the view changes in the first 5 s and the next 10, and then the p99 of those 10 in ms.

| Lie | Before | The panel is earned, and moves are by heir | Ancestors are sealed too, and a handover's votes go to all |
|---|---|---|---|
| `withhold-prepares` | 3 + 1; 587 | | 1 + 0; 266 |
| `two-faced` | 0 + 5; 1,237 | 1 + 0; 311 | 1 + 0; 301 |
| `parrot` | 2 + 1; 410 | | 1 + 0; 281 |
| `scheme` | 2 + 0; 407 | 2 + 0; 281 | 1 + 0; 348 |
| `mute` | 2 + 0; 930 | | 1 + 0; 673 |
| `dead-relay` | 0 + 0; 587, with a median of 297 | | 0 + 0; 482, with a median of 188 |

The first column's busy members sat elsewhere, so compare its waits loosely. Among 49, `scheme` changed the view six times in its first 4 s before, and once in 15 s with the middle column's changes.

1. **The panel came back too soon,** after 0.25 s and then 1 s, and the same liars stalled it again. It now stays away for a minute unless an outage explains the stall.
2. **Liars moved the lead.** By seeming fit and unfit in turn they changed the map, and each better place cost a view change. For 30 s after a change of leader, only an heir now moves the lead.
3. **One change became several.** Where wishes differ, each complaint after the 25th led one view further. Networks of 13 or more now wait up to half a round trip for the rest, as only the largest did.
4. **The leader was blamed for its panel.** It must wait for a handover's quorum, and no later proposal covers for a relay that drops that one. Two handovers in a row cost 390 ms. The complaints of that lateness were still alive 1.5 s later, when liars topped them up.
   Those votes now go to everybody, and lateness just after a handover counts against the panel.
5. **Any one validator could depose a leader every 10 s,** by being behind or by saying so. That was the commonest logged reason on separate machines. All laggards together now cost about one change a minute. No simulated night showed this, so it rests on reading.

A leader whose proposals keep coming but lack pieces also has a slower deadline, for up to 3 s. Its gain was not measured by itself. Under `hotstuff` it lost a further round to withholders, so only steady leaders have it.

## Sealing ancestors

If liars withhold their seals, a certificate needs all 33 honest validators to seal the same proposal. Each of the five sites gets its prepare quorum from one relay. With a third of the relays dead, only (2/3)⁵ of the proposals, or 13%, got a certificate.
A quorum now also seals the ancestors whose own quorums have not come. The argument for safety is in `crates/consensus/pbft/src/lib.rs`. It costs nothing on a calm network.

## Other faults and protocols

| Run | Result |
|---|---|
| 49 validators: the leader is killed; frozen; its region frozen | The slowest transfer takes 348; 513; 775 ms |
| `raft`, 19 validators: the leader is killed | 408 ms |
| `pbft` among six schemers | 1 + 0 changes in 5 + 5 s, and then a p99 of 406 |
| `hotstuff` among six schemers | 3 + 0 lost rounds, and then a p99 of 684 |
| `panel`, with the leader among six schemers | 2 + 0 changes, and then a p99 of 1,003 under an honest leader at a poor site |

## Where the bytes go

Of the 140 bytes that a validator receives for each simulated transfer, 32 are spare pieces. No view change added more than 6 in any other cause, over the 5 s around it. Only liars that play pieces back (107) or send junk (21) added more.
So view changes do not explain the waste on real machines, and clients' copies remain the likely cause. The simulated clients send none.

- A dealt batch that is late is now shown by its id. It used to go whole to everybody.
- A busy origin's batches from a failed view may overdraw its lease, where they used to be dropped and sent again.
- **Small batches of a failed view still cross twice,** since the new leader carries them again. That was 1 to 3 bytes for each transfer in those 5 s. Naming them instead would make followers fetch whatever the failed leader had sent to only some, just when waits are longest.

## A lead that kept moving

With all machines noisy, each heir soon called itself slow and named another, seven times in 16 s on one seed. A slow heir now stays for 2 s, and four times as long after each further heir, up to 32 s. Seeds 0 to 2 pass.

## What it costs

- A panel that noise stalls once, while its members are up and keep up, costs about 40 ms for a minute. Members that call themselves slow keep their seats, as [was measured before](a-few-late-machines.md), and the first stall that they cause counts as an outage.
- A lying leader may stay badly placed for 30 s, or wide for some minutes after a stall. An honest leader at a poor site at first stayed there for as long as the panel was away, which [a check mended](../checks/a-referee-of-sealed-ancestors.md).
- A lying leader that keeps a validator behind goes after 10 s as before, but each accomplice that follows it has a minute.

## Wrong guesses

- That a stall can be judged when its view ends. After a power cut every member is up again by then, and the network stayed wide for a minute. The best excuse of the whole stall now counts.
- That only silence excuses members. Five starved ones stalled a panel, and the wide network had a median of over 300 ms where a panel without them did better.
- That members who are convicted, or say that they do not vote, should earn the wide minute at once. Among 49 with 16 schemers, the p99 from 5 to 10 s was then 1,039 ms. With a new panel that left them out it was 394, then 310 and 299, and the view changed only once in 20 s.
- That any overload excuses a leader towards a laggard. To the laggard itself every network looks congested, and its complaint may be needed.

## Left undone

The two known issues on needless view changes end in the protocol's own timeout, and not in a deadline. In one, a panel with five starved members stalls, which a change of view does cure, and the wide view then times out too.
In the other, lines of 2 Mbit/s fill at once, and the view ends after 1.1 s. Both were traced, and no cure was tried.

One scenario in `late_machines.rs` lies at its limit, whatever the build. A starved leader adds 23 to 88 ms, against a limit of 80.
