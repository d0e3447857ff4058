# The check of the promises on version 0.3

Made by a model that wrote none of the code. All 51 runs at 49 validators and a rolling upgrade kept every promise. None
showed two blocks at a height, a wrong outcome, a stale read or a lost transfer.

The drills are those of `scripts/drills.sh`: release-built validators on one 32-core machine, `wan5.toml`, 20,000
transfers/s, with other work kept out by a lock. Their folders were in memory, so a sync cost nothing. Every run is
listed, each had a new seed, and none was repeated. The `full/` drills without liars ran on 42a1c4f, except `full/mix`.
That and all the rest ran on ea00012, which differs only in the client's retries.

Times are in ms. The *steady* p99 leaves out the 5 s after a fault or the start of the load. *Gap* is the longest time
without a receipt. *Changes* are view changes + lost rounds. Comparisons are with [the second check](the-second-check.md).

## What passed, and is still a concern

- **Commits nearly stop under overload.** The flood offered 1,190,758/s, 15 times the 78,852/s that version 0.2 committed
  under a flood of 493,436/s. All were answered, 4,436,452 of them `busy`, and the network recovered. But only 4,956/s
  committed meanwhile, a quarter of the reference load. An author's run gave 35,851/s. The flood shares the validators' cores.
- **Restarts took about twice as long.** A killed leader voted again after 2.4 to 3.5 s, against 1.0 to 1.9. The slowest
  return was 8.7 s, of 10 allowed. `full/crashes` had a p99 of 4,071 against 1,344. The cause was not traced. These runs came first,
  and the machine seemed quicker by the end.
- **The start of an attack.** Over the whole 20 s, the p99 was above 1 s under PBFT's `shy` (1,035) and HotStuff's `shy` (1,097) and
  `forge` (1,019). PBFT had five such kinds before, at up to 2,933.
- **HotStuff is close to the bound under `shy` and `slow`**, with steady p99s of 890 and 822. `slow` gave 619 before.
- **`full/raft-leader`** had a steady p99 of 1,167, which that drill does not bound. Its faults leave very little steady time.

## Crashes, disks, switches and overload

| Drill | Seed | Verdict | p99 | Steady p99 | Gap | Changes | Votes again; with a harmed disk |
|---|---|---|---|---|---|---|---|
| `full/crashes` | 920739308 | kept | 4,071 | 524 | 923 | 10 + 0 | 6,936 |
| `full/disks` | 1053589876 | kept | 486 |  | 283 | 7 + 0 | 2,403; 2,560 |
| `full/hotstuff-leader` | 368320436 | kept | 517 |  | 208 | 0 + 2 | 2,384 |
| `full/hotstuff-silence` | 512595545 | kept | 1,381 | 591 | 1,195 | 0 + 4 | 130 |
| `full/mix` | 3387986276 | kept | 1,181 | 385 | 385 | 11 + 7 | 8,736; 6,064 |
| `full/overload` | 2664949953 | kept | 332 | 297 | 1,328 | 1 + 0 |  |
| `full/pbft-leader` | 1394236134 | kept | 726 |  | 550 | 2 + 0 | 3,068 |
| `full/raft-leader` | 1522301427 | kept | 844 | 1,167 | 505 | 2 + 0 | 3,542 |
| `full/raft-silence` | 129927475 | kept | 1,602 | 485 | 783 | 1 + 0 | 102 |
| `full/switches` | 1110927062 | kept | 352 |  | 119 | 2 + 0 |  |
| `full/switches-16-down` | 3971187882 | kept | 665 | 365 | 378 | 4 + 2 | 8,150 |
| `full/switches-with-kills` | 3562525144 | kept | 1,574 | 249 | 921 | 7 + 7 | 3,796 |

## Sixteen liars under PBFT

| Liars | Seed | Verdict | p99 | Steady p99 | Gap | Changes |
|---|---|---|---|---|---|---|
| 16 kinds | 2683703799 | kept | 562 | 449 | 322 | 1 + 0 |
| `boast` | 2731282326 | kept | 228 | 229 | 126 | 0 + 0 |
| `censor` | 2317204204 | kept | 535 | 308 | 349 | 2 + 0 |
| `cheat-clients` | 2697375310 | kept | 220 | 213 | 113 | 0 + 0 |
| `deaf` | 3951376822 | kept | 707 | 422 | 858 | 1 + 0 |
| `equivocate` | 500221081 | kept | 474 | 485 | 154 | 1 + 0 |
| `flood-bytes` | 1871616599 | kept | 280 | 272 | 118 | 0 + 0 |
| `flood-future` | 1453659599 | kept | 274 | 222 | 286 | 0 + 0 |
| `flood-hashes` | 3841475594 | kept | 362 | 357 | 144 | 1 + 0 |
| `forge` | 3283563153 | kept | 415 | 395 | 209 | 1 + 0 |
| `hoard` | 2885365657 | kept | 749 | 530 | 865 | 1 + 0 |
| `mislead` | 2608634921 | kept | 328 | 352 | 161 | 0 + 0 |
| `mute` | 1227124823 | kept | 916 | 401 | 710 | 1 + 0 |
| `shy` | 1098211226 | kept | 1,035 | 311 | 798 | 2 + 0 |
| `silent` | 2722367224 | kept | 832 | 394 | 507 | 1 + 0 |
| `slow` | 3098800793 | kept | 714 | 318 | 593 | 1 + 0 |
| `usurp` | 654783624 | kept | 273 | 263 | 128 | 0 + 0 |
| `withhold-from-followers` | 4275544614 | kept | 652 | 273 | 409 | 1 + 0 |
| `withhold-from-leader` | 2041085066 | kept | 316 | 275 | 130 | 0 + 0 |

## Sixteen liars under HotStuff

| Liars | Seed | Verdict | p99 | Steady p99 | Gap | Changes |
|---|---|---|---|---|---|---|
| 16 kinds | 3164688901 | kept | 896 | 527 | 502 | 0 + 4 |
| `boast` | 1403291957 | kept | 318 | 302 | 161 | 0 + 0 |
| `censor` | 3597079341 | kept | 538 | 538 | 127 | 0 + 0 |
| `cheat-clients` | 3963481709 | kept | 334 | 304 | 146 | 0 + 0 |
| `deaf` | 178592147 | kept | 449 | 448 | 405 | 0 + 3 |
| `equivocate` | 1306601456 | kept | 574 | 513 | 208 | 0 + 3 |
| `flood-bytes` | 1482175617 | kept | 965 | 496 | 554 | 0 + 1 |
| `flood-future` | 684713408 | kept | 332 | 323 | 153 | 0 + 0 |
| `flood-hashes` | 3049541764 | kept | 480 | 431 | 463 | 0 + 2 |
| `forge` | 3170091854 | kept | 1,019 | 476 | 764 | 0 + 3 |
| `hoard` | 549087017 | kept | 444 | 442 | 391 | 0 + 3 |
| `mislead` | 2601727998 | kept | 344 | 327 | 153 | 0 + 0 |
| `mute` | 1355877026 | kept | 985 | 487 | 504 | 0 + 3 |
| `shy` | 307874084 | kept | 1,097 | 890 | 643 | 0 + 13 |
| `silent` | 1298931089 | kept | 960 | 436 | 404 | 0 + 2 |
| `slow` | 2314861910 | kept | 859 | 822 | 416 | 0 + 8 |
| `usurp` | 3111720072 | kept | 454 | 447 | 196 | 0 + 0 |
| `withhold-from-followers` | 3969677644 | kept | 973 | 620 | 579 | 0 + 1 |
| `withhold-from-leader` | 458906278 | kept | 641 | 711 | 162 | 0 + 0 |

## With collectors

49 validators on `wan5.toml` use no collectors. So one run had no added delay, the 16 kinds of liar, and
`--faults kill-leader,switches`, with the default limits.

| Run | Seed | Verdict | p99 | Steady p99 | Gap | Changes |
|---|---|---|---|---|---|---|
| No delay | 4209345315 | kept | 238 | 158 | 114 | 2 + 2 |

Four honest validators that were sampled took 54 to 2,241 quorums each from a collector (`quorums_collected_total`).

## A rolling upgrade

Ten validators with 200,000 accounts and no added delay ran release 0.2.0 for 52 s at 20,000 transfers/s, long enough for
a snapshot. Under that load, each in turn was restarted as ea00012 on its own data, and was ready within 2.1 s. The
network switched to `hotstuff` with three upgraded, to `raft` with five and to `pbft` with seven. Eight of the ten had used a
collector by the end.

`switchyard-drill record` found every promise that it checks kept, with 2,144,427 receipts, a p99 of 13, a gap of 45
and 3 + 13 changes. Its seed was random and is not in its report. Both releases' `audit` found the 40,352 blocks valid
and all ten validators in agreement.

## A doctored record

The record of the run with collectors passes `switchyard-drill check`. Each of seven edits to the file broke it:

| Edit | Broken line |
|---|---|
| One bit of a receipt's index, of its outcome, or of its block's hash | `durable` |
| One bit of a certificate's signature; one signer written twice | `certified` |
| One bit of a balance; a read at a height answered from 60 blocks before | `same-state` |

## The changes since 3427e59

A reading up to 1cbe56b found nothing that could give a wrong answer, count a forged vote or lose data.

| Change | Why it is safe | What no drill shows |
|---|---|---|
| Collectors | A collected quorum gets the same check as any other, in the current epoch only | A collector that sends false quorums. The simulator has one |
| The cache of votes | A hit needs the same signer, statement and signature, and the cache ends with its epoch | |
| The stall rule, `Event::Split` | They only end a leader's turn. Split counts unchecked votes, but one for each connection, so 16 liars cannot cause it | |
| Dropping rival forks | Only for a certified proposal whose ancestry reaches the anchor | A full room. The simulator has three such tests |
| Spacing large submissions; the second stream | They wait before any batch holds them, so `busy` still has no effect | Any of it: no drill sends 16 KiB |
| Slower heartbeats | Reads and votes do not depend on them for safety | Any of it: it starts at 65 validators |
| The mirror's back-off | It only stops copies, and TCP still carries every byte | Any of it: these drills lose no packets |

## Tests that were changed since 3427e59

| Test | Verdict |
|---|---|
| `a_leader_that_is_late_with_everything…` | **Was weaker.** Reaching its delay in five steps hid that a sudden 300 ms now deposed a leader. f109f6f restores the test, and has the engine forgive such a hiccup |
| The overload's sender | As strict: the same answers are recorded, with their times of arrival, and the excused time does not grow. The load rose from 800,000/s to 1,200,000 |
| `--overload-ratio-min` | Stricter than no ratio, but **it does not prove tenfold**. It divides by what commits during the flood, so a collapse helps: the run above scored 240. Nothing bounds that rate from below, but for the 5 s gap |
| The ratio of 2 in `small/*-overload` | **A limit lowered after a failure**, at 5.7. It is no weaker than 0.2.0, which had the same load and no ratio, and the failure was of the drill's reach and not of a promise. These drills show `busy` and recovery, and are no evidence of tenfold |
| The door's `waiting_is_bounded…` | As strict about the new limits, but **the limit is looser**: 3 s, from 250 ms, for a stream that starts with 16 KiB or more. That also holds when the engine has no room, so such a stream hears `busy` later. [The API](../../crates/api/README.md#limits) says so |
| `young_requests_cannot_use_up_an_old_ones_retries` | The same property and exact counts, but a request of 2 s may now borrow 125 retries, not 2,000. That is the fix itself, and a new test bounds the debt |
| `a_validator_with_a_corrupt_state_stops_and_says_where` | Unchanged. After it failed, the message gained the first height that may differ, which is true. The test's `block 1` would also match `block 12` |
| `new_requests_wait_only_while_old_ones_are_refused_retries` | Came with ea00012, and went with its mechanism in 697a0d9. A test through the whole client replaces it, with 26,000 waiting submissions |
| Transport's `inbox.rs` and `stalls.rs` | Stricter |
| The timetable's fixture; the wire's samples; the drill tests' ports | As strict |

## Not checked here

- **697a0d9 (the client's backlog) and 1cbe56b (downloads before replay) were read, and not run.** They mend `small/pruning`
  (seed 323232508) and `small/history` (seed 62061240), which broke limits on time in an author's runs. The drills that
  they touch most are `full/crashes`, `full/disks`, `full/mix` and `full/overload`.
- `long/flood`, the `small/` drills, the simulator and the unit tests.
- Faults on separate machines: power cuts, partitions, packet loss and wrong clocks. Slow disks.
- The mending of history at 49, where the drills compare only the last 200 blocks.
