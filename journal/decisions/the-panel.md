# The panel

Figures are from the simulator's `wan` example: 49 validators, virtual time, free processors, one run each, p50 / p99 in ms.

## The problem

On `wan5.toml` the network alone makes PBFT's slowest region wait 179 ms. Its prepare wave crosses the ocean and comes back, only
because any 33 of 49 may form a quorum. PBFT needs less: two prepare quorums of one view must share an honest validator. Within a
fixed set of 21 that takes 19. The rules and the proof are in `crates/consensus/pbft/src/panel/mod.rs`.

Leaderless slots, a leader in each region and a one-wave fast path were ruled out on paper, at 164 (242 with one liar), no better,
and 151 with 48 of 49 needed. The panel's floor is 140.

## What it gains

| Map | `pbft` | `panel` | Leader, and seats |
|---|---|---|---|
| `wan5.toml` | 161 / 193 | 118 / 155 | Chicago, 21 |
| Seven cities on four continents | 266 / 358 | 256 / 305 | London, 21 |
| 12 random sites on a plane | 138 / 188 | 132 / 173 | 27 |
| 49 random sites on a plane | 150 / 193 | 144 / 189 | 23 |
| 49 random sites on a globe | 267 / 371 | 274 / 335 | 27 |

On the globe the median is 7 ms worse, since the schedule weighs the longest wait three times as much as the mean. The first row is
measured from 3 s after the start.

## What it costs

| Fault | Slowest transfer | Longest gap |
|---|---|---|
| Leader killed | 282 | 206 |
| Leader frozen | 550 | 453 |
| One member frozen | 167 | 29 |
| Three members frozen | 454 | 332 |
| The leader's region frozen | 639 | 508 |

With 16 frozen, from 5 s on, it is 166 / 215, both for the first 16 and for the leader and 15 drawn. A frozen leader costs more than a
stalled panel, because the engine forgives a leader a pause of 200 ms. With three of Chicago and New York gone, no panel there gains
anything, so the network stays wide for some seconds and then moves to Europe.

## Choices

- **Finding the panel.** One exact evaluation of a leader and a panel costs n² steps, and there are thousands of candidates. So close
  validators are merged into at most 20 sites, and the search goes a few sites at a time. `wan5.toml` takes 0.06 ms in all. On 49
  scattered sites a step takes 0.2 to 0.3 ms, and 0.4 to 0.5 ms with 199 validators.
- **Merged sites misled it.** With one figure for each site, the plane of 49 gave 156 / 195, worse than `pbft`: the error within a site
  was larger than the gain. Each possible leader is now judged by its own distances.
- **Spares.** Judged only as if it lacked one member, a panel of 19 ties with one of 21, and on real machines a leader that had
  seated 19 never moved on. An eighth of the weight now goes to lacking two.
- **The time to stay wide** grows fourfold, not twofold. Liars that stall each new panel then strike at about 0, 1, 2, 7 and 23 s, and
  later once a minute. It is each validator's own memory, not part of the chain. That needs no agreement, but validators may count
  differently, so each allows the leader one stall more or fewer.
- **Voters complain of a leader that narrows too soon, and do not refuse its handover.** One refusal and 16 silent liars would stall an
  honest leader that had merely restarted.
- **The leader waits for a handover's quorum** before it proposes the child. On paper, proposing ahead saves 17 ms, once.

## Wrong guesses

- That any view which ends while narrow could count as a stall. Ordinary changes of leader then lengthen the time to stay
  wide. That probably explains a run on real machines that stayed slow after one fault.
- That a stall would keep the leader by itself. With every disk taking up to 250 ms, 19 validators changed leader 8 times in 15 s, where
  `pbft` did not change once. A few complaints of the leader were topped up by complaints of the panel, and validators that had
  counted fewer stalls deposed the leader for staying wide. Both are mended, and it is now none.

## Left undone

A leader sees only who signed its quorums. A member that withholds its prepares is noticed only once a further member takes its place
in them, and after a stall nobody knows who caused it.
