# Did the last changes of 0.7.0 harm starved machines?

[The runs of 0.7.0](runs-of-0-7.md) suggested that the release (eebf3fca) is worse than 35ecb293 on machines that lose processor time, but their noise was as large as the gap.

**Result.** In the simulator, the changes to the engine did no harm to a starved network that still keeps up with its load. Of 68 pairs of runs, 58 gave the same figures, the release had the lower p99 in seven, and the higher in three.
With a backlog, 48 further pairs showed no difference beyond that between seeds, so none of the changes was undone. **The question stays open for the changes to the client**, which the simulator does not run.

## Method

Both commits ran the simulator's example `load` with the same seeds. The simulator's source, its costs, the example and the map of five regions are the same in both.
It runs in virtual time, so the host adds no noise. One run was repeated under each commit, and gave the same figures.

```sh
cargo run --locked --profile sim -p switchyard-sim --example load -- --zipf --fail-over --cores 8 --mbit 5000 --seed SEED OPTIONS
```

| Case | Machines | Options | Seeds |
|---|---|---|---|
| A | Ten of 49 lose 19 to 50% of their time. | `--robbed 10 --every 1 20000x5` | 1 to 10 |
| B | Thirty of 49 do. | `--robbed 30 --every 1 20000x5` | 1 to 10 |
| C | All of 16 lose 70%. | `--validators 16 --victims 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15 --starve 0.7 --every 2 2000x16` | 1 to 24 |
| D | Five of 16 lose 90%, and six others 19 to 50%. | `--validators 16 --victims 1,4,7,10,13 --starve 0.9 --robbed 6 --every 2 4000x16` | 1 to 24 |

## Figures

A run's figure is the mean of the p99 of its rows, in ms. The table gives the median of the seeds, and their range. No run refused as much as one transfer a second, and none changed its view.

| Case | 35ecb293 | The release | Seeds with the same waits and rates |
|---|---|---|---|
| A | 179 (167 to 204) | 179 (167 to 204) | 10 of 10 |
| B | 255 (222 to 265) | 255 (222 to 286) | 9 of 10 |
| C | 301 (297 to 309) | 301 (297 to 309) | 24 of 24 |
| D | 328 (298 to 1,290) | 328 (298 to 754) | 15 of 24 |

These are all the pairs that differed.

| Case and seed | p99 under 35ecb293; the release | Committed a second under 35ecb293; the release |
|---|---|---|
| B 10 | 265; **286** | 19,246; 19,303 |
| D 2 | 323; 321 | 3,942; 3,939 |
| D 8 | 314; 313 | 3,948; 3,952 |
| D 12 | 343; 337 | 3,947; 3,931 |
| D 18 | 363; **366** | 3,948; 3,948 |
| D 19 | 386; 376 | 3,947; 3,949 |
| D 20 | 476; 465 | 3,950; 3,949 |
| D 21 | 443; **512** | 3,937; 3,943 |
| D 23 | 1,290; 754 | 3,453; 3,758 |
| D 24 | 401; 392 | 3,921; 3,920 |

Any small change sends a run down another path, so one pair shows neither harm nor gain. No change was run by itself, and the pairs that differed were not traced.

## With a backlog

Case D ran again with `--every 16`, and with a packet that costs the consensus thread 100 or 400 µs in place of 6. The first leaves some payments waiting for seconds, and the second cannot carry the load.
The table gives the median and the range of seeds 1 to 24.

| `--packet-us` | Figure | 35ecb293 | The release | Seeds in which the release did better; worse |
|---|---|---|---|---|
| 100 | Committed a second | 3,944 (2,677 to 3,952) | 3,944 (2,584 to 3,952) | 11; 13 |
| 100 | Median wait in ms | 242 (222 to 4,723) | 244 (222 to 4,134) | 11; 12 |
| 100 | p99 in ms | 9,127 (3,663 to 14,852) | 8,346 (2,590 to 14,248) | 18; 6 |
| 100 | Changes of view | 2 (1 to 5) | 3 (1 to 5) | 3; 7 |
| 400 | Committed a second | 3,050 (1 to 3,603) | 3,000 (1 to 3,608) | 8; 15 |
| 400 | Median wait in ms | 2,208 (636 to 4,196) | 2,392 (637 to 4,261) | 8; 16 |
| 400 | p99 in ms | 6,339 (2,245 to 15,952) | 6,202 (3,137 to 14,672) | 10; 14 |
| 400 | Changes of view | 2 (0 to 6) | 2 (0 to 6) | 6; 13 |

The first case leans to the release and the second against it, by under a tenth of a wait. That is far less than the gap in the real runs. Under both commits, at least one seed of the second case committed almost nothing.

## Three cases that said nothing

Three further cases were meant to build a backlog, by robbing machines that are near their capacity. They were badly chosen: they gave each machine a fraction of a core.
The simulator charges a tenant's pause as work, so on such a machine the tenants ask for more time than there is, and a robbed validator all but stops.

| Options, in place of `--cores 8 --mbit 5000` | Seeds | Under both commits |
|---|---|---|
| `--robbed 30 --every 2 4000x12`, with the default of 0.22 cores | 1 to 10 | Nothing was committed. |
| `--validators 16 --cores 0.1 --robbed 12 --every 2 2000x24` | 1 to 24 | Nothing was committed. |
| `--validators 16 --cores 0.1 --robbed 4 --every 2 2200x24` | 1 to 24 | Seven to ten of twelve rows had no commit. The rates were the same for every seed, at 77 to 400 a second. |

In the last case, the release changed its view once more with two seeds, and had a p99 that was 2 ms lower with a third. That reading of the stalls comes from the simulator's source, and no run confirmed it. One whole core, with `--robbed 12` of 16, committed nothing either.

## Limits

- **The real runs had waits of seconds, and cases A to D had almost none.** The engine's changes (2af5bc6c, cc982ab7 and 1014be73) act on validators that trail, fall silent, catch up or freeze for half a second.
  So many equal pairs mean that those rules seldom decided anything there. Only the runs with a backlog bear on the suspicion that [the limit on trailing may do harm](../bugs/pauses-taken-for-something-else.md).
- The simulator does not run the client library, and these runs had no reads. So they do not test 64a390d0, 80ae23ee or 960b6759, which changed how a client sends and paces its payments and reads.
- The load was plain transfers, at a fifth of the night's rate or less, for 5 or 16 s. Only the protocol `panel` ran.
- A tenant's pause lasts at most 32 ms in the simulator, which is a guess.
