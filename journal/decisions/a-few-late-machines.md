# What a few late machines cost everybody

**Problem.** On noisy machines the reference load's p99 was 6 to 14 ms worse than under 0.6.0. If any five validators stop for 20 ms in every 60, the p99 may grow by only 25 ms.

**Result.** The rule for slow machines was itself the likely cause. It took them off the panel, and that cost far more than their pauses. They now keep their seats until proposals queue. No kind of racing gained anything.

The simulator can now pause a machine's threads. `--robbed 10` takes 19 to 50% of the time of ten changing machines, in pauses of up to 32 ms, as the real hosts did. The lengths of the pauses are a guess.
**Each figure is one seed, and a p50 / p99 in ms over 2 s.** The variants are in 7fb76c45, and the trace in 5e554c0c.

## At 20,000 transfers a second

Without theft the waits are 126 / 162.

| | Ten robbed | The leader and four of its panel stutter, once all has settled | Ten robbed, on a map of seven regions |
|---|---|---|---|
| Slow machines leave the panel | 162 / 224; 191 / 422 | 128 / 175, after two changes of view and 4 s over 300 | 275 / 389; 274 / 347 |
| No rule for slow machines, as in 0.6.0 | 135 / 188; 138 / 194 | | |
| **They keep their seats** | 134 / 188; 138 / 194 | 133 / 175, after one change and 2 s at 300 | 267 / 321; 268 / 322 |
| The same, and two relays race for each circle's votes | 138 / 199; 144 / 207 | 133 / 176 | |
| The same, with panels that are planned to lack two to four members | | 160 / 190, and as much without any fault | |

Chicago and New York have 20 validators, and their panel needs 19. Unseating two ends that panel, and then the lead moves as well.

**Two relays** cost a sixth to a quarter more processor time. The next proposal's quorum already races with a late relay's, 10 ms behind it. The simulator charges for a second copy of a quorum that a real validator would not check, so it overstates that cost.

**A race between the panel and everybody** was not built, because it is unsafe. A quorum of 33 may hold only five of a panel of 21, so it need share no honest validator with the panel's 19. It would take 47 of 49.

**Choosing the panel by its votes alone** is not enough. The leader does replace a member whom a further one keeps overtaking. But a panel without a far spare overtakes nobody, and goes at the pace of its slow members.
With `--packet-us 14` such a network committed 70,000 of 100,000 a second. So a slow machine still loses its seat once proposals queue.

## In the night

With ten robbed the waits are 241 / 433, against 169 / 196 without theft. **That is far from the target, and it is not mended.** Four of the ten were in Frankfurt, beside a busy origin.

| Time from a proposal until | p50 / p90 |
|---|---|
| A sound member in New York prepares | 23 / 30 |
| A slow one does | 42 / 100 |
| Chicago has the quorum, and seals | 62 / 103 |
| A sound validator in London has the proposal | 57 / 60 |
| A sound one in Frankfurt has it | 140 / 180 |

So the panel's slow members cost everybody about 30 ms, and a site with many slow machines gets everything 80 ms late. The likely cause of the latter is that its few remaining relays carry twice their share.

- Calling a starved machine slow at 0.5 ms of lateness, and not at 3, gave 222 / 325. It found nearly the same machines, only sooner. We left it, since it would also depose more leaders, and each change costs 2 s with a p99 of 300.
- Two relays for votes on top of that gave 320 / 747.
- With `--packet-us 10` and a slow busy origin as well, the last two seconds gave 313 / 637 and 295 / 403. Unseating at once gave 603 / 1,273 and 500 / 2,037.

## Four validators

Their p99 at 1,000 a second is the price of [the floor for the pace](a-floor-for-the-pace.md), and was not looked at again. By arithmetic that floor does not act on the reference load.
