# Liars that chose the leader

**Result.** Among 16 scheming liars on one machine, the steady p99 under `panel` fell from 2.4 to 9 s to 0.9 to 1.2 s. The drill's limit is 1 s, so it still fails about as often as it passes.
The honest leader now usually stays. What is left is the second in which a lie begins, and the clients of the liars' own validators.

**Problem.** `full/panel-liars-scheming` failed. The cause was thought to be one: 16 liars and one honest complaint change the leader. Running
each lie by itself, at the full load, showed four.

All runs had 49 validators on one machine of 32 cores, which a calm run fills to 85%, at 20,000 transfers/s on `wan5.toml`. A run of one mix of lies lasted 7 s,
and its p99 includes the second in which they begin. The drill draws its lies from the wall clock, so no two of its runs are alike. Times are in ms, and each figure is one run.

## Relays

`fickle-relay` alone collapsed the network, with a fifth of the machine idle. The simulator had not shown it, probably since its parcels are small.

| | Change | `fickle-relay`, p99 | `two-faced`, p99 |
|---|---|---|---|
| | Only the majority's summons, below | 6,059 | 3,779 |
| A | Any late piece had put off the asking for all later parcels, so a trickle put it off for ever. Now only a piece of the newest parcel does | 1,223, with a stall at the start; 387 steady | 3,781 |
| B | A relay was blamed for missing 70% of its pieces, and the liar missed 30%. Now it is compared with the better ones, and a miss counts only as far as the other hop is reliable | 853; 515 | 3,205; 2,623 |
| C | Half of a circle must serve, and a slow honest member ranked with the blamed, so liars stayed. Now the best records serve | 504 | 2,967; 6,537 beside a build |
| D | A liar that said by turns that it votes and does not kept changing every panel, plan and map. Now each lapse costs it more | | 1,194; 1,208 |

Each row includes those above it. With B, the liars among the relays fell from 12 to about 4 within a second.

## Complaints

| Option | `usurp+two-faced+fickle-relay`: p99; the honest leader | Why |
|---|---|---|
| E. 25 complaints, not 17 | 6,332; replaced | Nine honest validators found it late while its panel stalled. Liars then picked among the views that others would pass |
| F. A validator that only follows still names its choice, and complaints of earlier views count apart | 2,393; replaced | Late complaints of two earlier views still added up |
| G. Missing pieces excuse the leader | 4,864; replaced | No gain shown alone |
| H. Only complaints of one view add up | 2,903 and 6,395; replaced | Where no panel was seated, complaints of the panel counted against the leader |
| I. They never do; lateness during a panel's stall is the panel's; later changes ignore fine ranks; J | 1,638; **stayed** | |

The noise between runs is larger than most of these steps, so only the last is a clear gain. [A referee](../checks/reading-the-majoritys-summons.md) found that I let a liar keep
the lead, and mended it. Another found that a quorum could stay divided between leader and panel, so after a round trip the two now add up.

**E slowed honest changes.** The slowest transfer in the simulator, three seeds each:

| | 17 complaints | 25 | J. 25, and a validator seconds 17 if the leader is silent or the panel is blamed |
|---|---|---|---|
| Leader frozen | 382 to 394 | 439 to 477 | 402 to 434 |
| Its region | 543 to 577 | 665 to 1,010 | 572 to 627 |
| Three neighbours | 427 | 444 to 482 | 424 to 471 |
| Leader killed | 372 to 388 | 412 to 418 | 412 to 418 |

The simulator tells every validator of a closed link at once, which favours the 17. [Separate machines](../measurements/runs-of-0-5.md) have the real figures.

**Not built.** With 33 complaints, none of these leaders would have gone, since at most 14 honest validators found one late. But with 16 silent, all the rest
would have to agree on a better place, and every change would wait for the far side of an ocean. Leaving on 17 when a validator has its own evidence would strand it in the next view.

A complaint's view and cause are not signed. A liar that builds its own summons from nine honest complaints can still pick the view. No scripted liar does that.

## Clients

A third of the drill's transfers go to liars, which can sit on them. The client waited twice the normal time, sent a copy, and suspected the liar only once the copy had won.
Now it suspects a validator as soon as 17 others have answered later requests, unless that validator is working through a queue.

| Slowest transfer, in turn | Before | After |
|---|---|---|
| `withhold-from-leader` | 1,136; 1,241 | 903; 996 |
| `two-faced` | 3,383 | 1,976 |

## The drill

| Build | Steady p99 of `full/panel-liars-scheming` |
|---|---|
| E, with [ordinary pages](../decisions/huge-pages.md) | 425; and 3,879 under `pbft` |
| A to E | 2,692; 3,930; 1,023 |
| A to J | 934; 1,009 |
| With the client's rule too | 1,169; and 2,239 under `pbft` |

In the last `panel` run, liars withheld prepares, and four panels stalled before the network stayed wide. Under `pbft` the first leader lied and cost 1.3 s. The machine then
committed only about 24,000 transfers/s, so that backlog lasted ten seconds.

## Wrong guesses

- That the machine was simply full. It was, afterwards, but the backlog came from stalls in which it idled.
- That a majority would be enough. It takes agreement among the honest too, since liars choose wherever those differ.
