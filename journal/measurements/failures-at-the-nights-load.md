# Failures at the night's load

**Result.** Timeouts were not the limit: a dead or frozen leader and a lost region already met their targets in the simulator. The backlog was.
A mass restart, and every kind of liar that was tried at first, tipped the network into a collapse that fed itself. Most of those now pass.
**The target of 500 ms among 16 liars is still missed** by `scheme`, and by dead relays where datagrams are dear. None of the mends has been timed on separate machines.

## The method

There were 49 validators on `wan5.toml`, and members in Frankfurt and San Francisco sent 80% of 20 MB a second. One virtual second of that takes half a minute and 1.6 GB.
So the rig in d2016b8d gave all machines one ledger and one store of batches, and sent payments of 40 transfers that are charged as 14 single ones. It forked each case from one warm network.

**Every figure is one seed**, and is the slowest transfer in ms, from its arrival at an unharmed validator to its commit there. A refused payment is not sent again, so a real client would wait longer than the
figure beside a refusal. The simulator charges 20 µs for a full datagram, all to the consensus thread. These payments probably pack worse than the night's, so some runs used 16 µs.
Cheaper routing and leases landed meanwhile, and the later figures include them.

| At 20 µs | Before: slowest; at the end; refused | After |
|---|---|---|
| Leader killed | 444; 211; 0 | 362; 224; 0 |
| Leader frozen | 537; 209; 0 | **589**; 225; 0 |
| Its region cut off | 744; 481 after 1.7 s; 800 | 743; 257; 600 |
| Sixteen restart after 1 s; until 3 s | 953, and then hardly any commits; 36,800 | 883; 883; 0 |
| 16 withhold their prepares; until 7 s | 2,797; 2,723; 256,000 | 790; 283; 0 |
| 16 dead relays; until 7 s | 1,547; 1,005; 110,000 | **3,112; 1,220; 155,000** |

| At 16 µs, after | Slowest | From 5 s on, or in the last second of a shorter run | Refused |
|---|---|---|---|
| Sixteen restart after 2 s. All voted 3 s later. | 757 | 315 | 0 |
| `dead-relay`; `fickle-relay`; `beg` | 1,945; 515; 200 | 209; 202; 198 | 25,000; 0; 0 |
| `rejoin`; `tardy` | 357; 350 | 197; 347 | 0 |
| `short-deal`; `false-plan`; `silent`, each with the leader | 1,279; 2,795; 1,514 | 203; 196; 256 | 76,000; 187,000; 68,000 |
| `censor`; `slow`; `mute`, each with the leader | 1,733; 1,741; 2,702 | 196; 198; 270 | 0; 113,000; 188,000 |
| `withhold-from-leader` | 221 | 202 | 0 |
| `scheme`, for 14 s | 1,657 | **1,018** | 90,000 |
| On `global7.toml`, where a calm transfer takes 340: leader killed; frozen; its region cut off | 953; 829; 1,193 | 348; 368; 461 | 1,200; 1,400; 49,000 |

On that map the first two cases had taken 1,017 and 860 at 20 µs, and still over 700 two seconds later.

## The causes

The first four mends were measured only together. They cut the refusals of a restart from a collapse to 39,000, and those among withholders of prepares from over 150,000 to 1,200 in 4.5 s.

| Cause | Mend | Gain by itself |
|---|---|---|
| The windows and the measure of load faded during a change of view. The new leader began with narrow windows and a quick, costly pace. | They leave that pause out | |
| Dealt batches counted in full against the leader's rate of dealing | They count half | |
| A leader went on proposing behind a stalled panel, and that fork took the next view's room. The panel was tried again after 250 ms, into the backlog. | It stops at 2 MiB, and stays wide for up to 2 s by the bytes held up | |
| Restarted validators relayed while they caught up, and got pieces that they had no room for | Each peer's time behind is measured | |
| Sixteen laggards fetched at full rate from the 33 that every quorum needed | A strained validator serves less | With other changes: from 1,216 to 969, but for longer |
| A panel whose members' links had closed was waited for | It is dropped at once | New York killed: from 712 to 474, with the cheaper routing |
| Loaded relays answer slowly, so they were spared, which doubled the load of the rest | Only a few are spared | Not timed apart |
| A leader that dealt badly got the busy origins' honest relays benched | An origin hears only the blame for its own pieces | Its circles kept about seven relays, and not five |
| Pools dropped dealt batches with a failed view, and nothing sent them again for 4 s | The origin offers them once later ones commit | The slowest under `scheme` were all such batches, at 4 to 4.8 s |
| Over 1 MiB in flight counted as an overload, which excuses any leader. At this load that is always so. | No load excuses a delay of light origins | A leader that delayed proposals by 300 ms kept its place for the whole 4 s, at a third of the rate. It now goes after 1.5 s. |

## Planned changes of leader

A change costs a round of claims and a wide round, which no preparation removes. So it is made rarer. While any validator trails or is away, a leader that has served
well gets 5 s of patience times its wait over the gain. This has only a scripted test. Giving that patience always broke the test of a leader whose own route lengthens, so that case keeps its 5 s.

## What failed, or was not built

- **Measuring how far a peer is behind in blocks.** A backlog makes many blocks at once, so healthy validators looked a second behind and lost their pieces. A restart then took 3,357 ms. It is now measured in time.
- **Pausing behind a late panel at any load.** The test of slow members that cannot keep up then failed, with a median of over 300 ms.
- **Waiting for a starved panel in an overload**, to spare the change of view. With 5 s more patience, 16 validators committed 1,140 transfers a second and not 2,730, and light clients waited 4.6 s and not 1.9.
  So that change of view pays. The same run also changed its leader after 5 s, which was not traced, and the expected failure stays.
- **Racing two successors** was not built. A frozen leader is missed after 150 ms, which must outlast a pause of 100, and the claims then take only 50 ms.
- **Keeping a failed view's proposals** in the next view would spare their second execution. It changes the rules of safety, and was not tried.

## Left open

- With 16 relays benched, the other 33 still serve all 48. In a busy origin's site that fills the consensus thread at 20 µs a datagram, and asking for late pieces adds to it.
  Why that case got worse was not separated from the quicker pace that landed meanwhile.
- A busy origin has room for about 0.4 s of its load. After that it stops dealing, and later deals its door's queue in a burst. The door refuses once an outage passes about 0.8 s.
- If all origins send alike, none is light, and a heavy load still excuses a leader that delays everything a little.
