# The check of the promises on version 0.2

Made by a model that wrote none of the code. No run showed two blocks at a height, a wrong outcome, a stale read or a
lost transfer. One drill at 49 validators and one small one failed on time, and the system was changed for each.

The drills are those of `scripts/drills.sh`: 49 release-built validators on one 32-core machine, `wan5.toml`, 20,000
transfers/s, with builds kept out by a lock. Every run is listed, and none was repeated on the same commit. The commits, in
order, are e709ce0, c6528c1 (a slower pace of proposals), 82f0fe4 (the fix below) and 6b323c8 (spaced writes). After the
fix there was time to repeat only the PBFT liars, both mixes and `full/pbft-leader`.

Times are in ms. The *steady* p99 leaves out the 5 s after a fault or the start of the load. *Gap* is the longest time
without a receipt. *Changes* are view changes + lost rounds.

## The failure

`long/pbft-liars-withhold-from-followers`, seed 2342775905, committed nothing for 4 s. Three liars led in a row, and the
backlog took another 4 s to clear. Reading the code suggested two causes:

- Liars claim to be central and take part in view changes, so they were preferred to half the honest validators.
- A proposal that named batches which nobody served still earned its leader the longer deadline.

82f0fe4 mends both. The same seed then had a gap of 901 ms. A seed does not fix the timing, so that one run shows little
by itself; the fix has its own tests.

## What passed, and is still a concern

- **The start of an attack.** The drills bound the steady p99. Over the whole 20 s, PBFT's p99 on 6b323c8 was above 1 s
  under `deaf`, `mute`, `hoard`, `withhold-from-followers` and `silent`, with gaps of up to 2.1 s.
- **`full/hotstuff-silence`** had a steady p99 of 967 ms. The drill allows 1,000 on one machine, and the target on separate
  machines is 600. A run at the earlier pace gave 567. The cause of the difference is not known.
- **PBFT among liars got slower.** For 16 of the 17 kinds the steady p99 was higher on 6b323c8 than on e709ce0. The worst
  was `forge`, at 561 ms and 9 view changes against 348 and 1. Each is one run, about an hour apart; the cause is not known.
- **Overload reached six times the capacity, not ten.** With `--overload-rate 1200000` the drill managed to offer 493,436/s,
  and 78,852/s committed. It got 4,031,994 answers of `busy` and left none unanswered.

## Sixteen liars under PBFT

| Liars | Commit | Seed | Verdict | p99 | Steady p99 | Gap | Changes |
|---|---|---|---|---|---|---|---|
| 16 kinds | e709ce0 | 2998635723 | kept | 420 | 408 | 142 | 2 + 0 |
| 16 kinds | 82f0fe4 | 1077058102 | kept | 500 | 341 | 339 | 1 + 0 |
| 16 kinds | 6b323c8 | 1868022585 | kept | 438 | 302 | 314 | 2 + 0 |
| `boast` | e709ce0 | 2525508229 | kept | 301 | 258 | 130 | 0 + 0 |
| `boast` | 6b323c8 | 837099536 | kept | 415 | 377 | 153 | 0 + 0 |
| `censor` | e709ce0 | 1325163583 | kept | 306 | 281 | 133 | 3 + 0 |
| `censor` | 6b323c8 | 3832253222 | kept | 354 | 326 | 189 | 2 + 0 |
| `cheat-clients` | e709ce0 | 2999035147 | kept | 340 | 242 | 268 | 0 + 0 |
| `cheat-clients` | 6b323c8 | 2438788467 | kept | 443 | 320 | 147 | 0 + 0 |
| `deaf` | e709ce0 | 2127945702 | kept | 1,179 | 378 | 1,308 | 1 + 0 |
| `deaf` | 6b323c8 | 1695756842 | kept | 2,933 | 406 | 2,094 | 3 + 0 |
| `equivocate` | e709ce0 | 4215510603 | kept | 380 | 357 | 121 | 2 + 0 |
| `equivocate` | 6b323c8 | 1340407139 | kept | 533 | 441 | 315 | 5 + 0 |
| `flood-bytes` | e709ce0 | 744090655 | kept | 268 | 259 | 125 | 0 + 0 |
| `flood-bytes` | 6b323c8 | 2526639602 | kept | 284 | 276 | 124 | 0 + 0 |
| `flood-future` | e709ce0 | 3016249472 | kept | 273 | 259 | 127 | 0 + 0 |
| `flood-future` | 6b323c8 | 2454383835 | kept | 392 | 372 | 140 | 0 + 0 |
| `flood-hashes` | e709ce0 | 1512620666 | kept | 337 | 327 | 145 | 1 + 0 |
| `flood-hashes` | 6b323c8 | 2217316292 | kept | 476 | 414 | 181 | 1 + 0 |
| `forge` | e709ce0 | 1377685927 | kept | 357 | 348 | 172 | 1 + 0 |
| `forge` | 6b323c8 | 3355611391 | kept | 624 | 561 | 350 | 9 + 0 |
| `hoard` | e709ce0 | 972751924 | kept | 1,849 | 367 | 1,988 | 2 + 0 |
| `hoard` | 6b323c8 | 2372936313 | kept | 1,859 | 396 | 1,954 | 3 + 0 |
| `mislead` | e709ce0 | 2954423335 | kept | 369 | 251 | 310 | 0 + 0 |
| `mislead` | 6b323c8 | 2949138505 | kept | 369 | 339 | 170 | 0 + 0 |
| `mute` | e709ce0 | 3228601137 | kept | 1,964 | 358 | 1,689 | 2 + 0 |
| `mute` | 6b323c8 | 2791509353 | kept | 2,101 | 408 | 1,742 | 3 + 0 |
| `silent` | e709ce0 | 2277900732 | kept | 861 | 394 | 520 | 1 + 0 |
| `silent` | 6b323c8 | 3201678190 | kept | 1,191 | 446 | 555 | 2 + 0 |
| `slow` | e709ce0 | 3693066946 | kept | 1,220 | 249 | 655 | 2 + 0 |
| `slow` | 6b323c8 | 3479503314 | kept | 966 | 275 | 458 | 1 + 0 |
| `usurp` | e709ce0 | 111791420 | kept | 405 | 256 | 310 | 0 + 0 |
| `usurp` | 6b323c8 | 2591226790 | kept | 313 | 315 | 118 | 0 + 0 |
| `withhold-from-followers` | e709ce0 | 2342775905 | **failed** | 6,023 | 2,713 | 4,059 | 6 + 0 |
| `withhold-from-followers` | 82f0fe4 | 2342775905 | kept | 1,070 | 224 | 901 | 1 + 0 |
| `withhold-from-followers` | 6b323c8 | 1317583491 | kept | 1,227 | 249 | 952 | 1 + 0 |
| `withhold-from-leader` | e709ce0 | 176711035 | kept | 281 | 263 | 137 | 0 + 0 |
| `withhold-from-leader` | 6b323c8 | 1428794490 | kept | 302 | 273 | 127 | 0 + 0 |

## Sixteen liars under HotStuff

| Liars | Commit | Seed | Verdict | p99 | Steady p99 | Gap | Changes |
|---|---|---|---|---|---|---|---|
| 16 kinds | e709ce0 | 1587254427 | kept | 931 | 430 | 506 | 0 + 2 |
| 16 kinds | 6b323c8 | 96820393 | kept | 855 | 410 | 624 | 0 + 2 |
| `boast` | c6528c1 | 2695945894 | kept | 387 | 357 | 225 | 0 + 0 |
| `censor` | c6528c1 | 2736994707 | kept | 396 | 398 | 227 | 0 + 0 |
| `cheat-clients` | c6528c1 | 1593142980 | kept | 353 | 309 | 136 | 0 + 0 |
| `deaf` | e709ce0 | 2377699442 | kept | 968 | 435 | 988 | 0 + 3 |
| `equivocate` | e709ce0 | 1580802487 | kept | 582 | 606 | 248 | 0 + 2 |
| `flood-bytes` | c6528c1 | 2903548193 | kept | 688 | 445 | 521 | 0 + 1 |
| `flood-future` | e709ce0 | 356655276 | kept | 363 | 339 | 153 | 0 + 0 |
| `flood-hashes` | c6528c1 | 2957426653 | kept | 418 | 422 | 229 | 0 + 3 |
| `forge` | c6528c1 | 1740142479 | kept | 719 | 466 | 478 | 0 + 1 |
| `hoard` | c6528c1 | 735953949 | kept | 867 | 440 | 986 | 0 + 3 |
| `mislead` | e709ce0 | 553975081 | kept | 353 | 319 | 337 | 0 + 0 |
| `mute` | c6528c1 | 1428523630 | kept | 799 | 452 | 629 | 0 + 3 |
| `silent` | e709ce0 | 579561417 | kept | 902 | 444 | 375 | 0 + 1 |
| `slow` | c6528c1 | 1769788755 | kept | 667 | 619 | 308 | 0 + 4 |
| `usurp` | c6528c1 | 991500766 | kept | 424 | 416 | 173 | 0 + 0 |
| `withhold-from-followers` | c6528c1 | 2527645981 | kept | 655 | 368 | 484 | 0 + 1 |
| `withhold-from-leader` | c6528c1 | 2715328560 | kept | 442 | 464 | 256 | 0 + 0 |

These drills put no validator behind, so `mislead` has little to lie about in them. `small/liars-mislead` does.

## Crashes, disks, switches and floods

| Drill | Commit | Seed | Verdict | p99 | Steady p99 | Gap | Changes | Votes again; with a harmed disk |
|---|---|---|---|---|---|---|---|---|
| `full/crashes` | c6528c1 | 1180483945 | kept | 1,344 |  | 454 | 8 + 0 | 3,304 |
| `full/disks` | c6528c1 | 2384469467 | kept | 439 |  | 286 | 7 + 0 | 1,434; 1,522 |
| `full/hotstuff-leader` | c6528c1 | 3110474432 | kept | 488 |  | 183 | 0 + 2 | 1,038 |
| `full/hotstuff-silence` | 82f0fe4 | 775303915 | kept | 1,226 | 967 | 945 | 0 + 3 | 84 |
| `full/mix` | 82f0fe4 | 1793766009 | kept | 3,415 | 355 | 878 | 15 + 0 | 2,507; 5,444 |
| `full/overload` | 82f0fe4 | 3025363923 | kept | 338 | 303 | 882 | 1 + 0 |  |
| `full/pbft-leader` | c6528c1 | 1131436978 | kept | 766 |  | 644 | 2 + 0 | 1,563 |
| `full/pbft-leader` | 6b323c8 | 511191800 | kept | 902 |  | 716 | 2 + 0 | 1,904 |
| `full/raft-leader` | c6528c1 | 3153334267 | kept | 686 |  | 320 | 2 + 0 | 1,801 |
| `full/raft-silence` | 82f0fe4 | 2942206085 | kept | 1,423 | 508 | 858 | 1 + 0 | 121 |
| `full/switches` | 82f0fe4 | 1423277644 | kept | 377 |  | 210 | 2 + 0 |  |
| `full/switches-16-down` | 82f0fe4 | 4283066217 | kept | 682 | 252 | 444 | 5 + 2 | 5,156 |
| `full/switches-with-kills` | 82f0fe4 | 2263914733 | kept | 933 |  | 809 | 5 + 2 | 2,235 |
| `long/flood` | 82f0fe4 | 2987978153 | kept | 326 | 327 | 121 | 0 + 0 |  |

In the ten minutes of `long/flood`, all 11,998,959 transfers got receipts. A validator had at most 12.0 MB buffered and
368 MB resident, and its later peak was 1.05 times its earlier one. The consensus thread made 1,076 allocations a block, of
3,238 in the process, and its longest pause was 45 ms.

## Once more on the final code

A second checker ran these once each on 6b323c8. All were kept.

| `full/` drill | Seed | Steady p99, ms | Longest gap, ms |
|---|---|---|---|
| `crashes` | 113616309 | 469 | 441 |
| `disks` | 4087811897 | | 251 |
| `switches` | 418293438 | | 138 |
| `switches-16-down` | 3194303723 | 402 | 375 |
| `switches-with-kills` | 1176851900 | | 511 |
| `hotstuff-leader` | 2609282156 | | 206 |
| `raft-leader` | 2083471202 | | 434 |
| `mix` | 25979220 | 459 | 621 |
| `raft-silence` | 957802540 | 747 | 805 |
| `hotstuff-silence` | 3503798773 | 745 | 693 |

That leaves overload, the flood and HotStuff's single kinds of liar, which ran at 49 validators only on earlier commits.

## The small drills

These were run by an author, on c6528c1, each on a 4-core machine; the checker did not see their records. 37 were kept.
**`small/pruning` (seed 4113722787) failed** `progress`: 17 transfers waited up to 5.8 s. Since e939d10 the client gives its
oldest submissions the retries first, a cause that was inferred and not traced. The same seed was then kept, with a longest
wait of 2.2 s. On the final code, 6b323c8, all 38 were kept with new seeds.

On that code, one of seven separate machines was also destroyed under 5,000 transfers/s and replaced by an empty one. Its
peers exposed it, and it voted again 2.0 s after its start. Every promise was kept, with 849,705 receipts. Power cuts,
partitions and wrong clocks on separate machines were [last tried](the-last-check.md) before release 0.1.0.

**The simulator** stalled on 8 of 60,000 seeds at 6de857e: seven from a fault in the new choice of near peers, and one from an old
sample of a wrong clock. Both were mended, and those seeds pass. On the final code, a run from seed 200,000 had passed 35,000
with no failure when its time ran out.

## A rolling upgrade

Seven validators with 200,000 accounts and `wan5.toml` ran e4ec2eb (0.1.0) for 52 s at 20,000 transfers/s, so that each
had a snapshot. Under that load, each in turn was restarted as c6528c1 on its own data, and was ready within 2.6 s. The
network switched to `hotstuff` with three upgraded, to `raft` with five and to `pbft` with six.

`switchyard-drill record` found every promise that it checks kept, with 2,001,692 receipts, a p99 of 286 ms and a gap of
241 ms. Each release verified a receipt that the other's client had saved. Both releases' `audit` found the 18,449
blocks valid and all seven validators in agreement.

## A doctored record

The failed drill's record passes `switchyard-drill check` with the default limits. Each of five edits to the file broke it:

| Edit | Broken line |
|---|---|
| One bit of a receipt's index, of its outcome, or of its block's hash | `durable` |
| One bit of a certificate's signature; one signer written twice | `certified` |

## Tests that were changed since e4ec2eb

| Test | Verdict |
|---|---|
| HotStuff's `one_timeout_passes_over…` and `a_needed_validator…` | As strict. The third leader is now a substitute, and the rounds demanded are the same |
| `--vouch` on five validators | As strict: still one report short. The simulator now vouches less often |
| `flip` in any segment; `small/history` | Stricter. With several segments the newest is hit less often |
| `durable` | Stricter: a validator that was away could lack any blocks, and now has 60 s to get them |
| `an_entry_has_one_hash…` | As strict |
| The gateway's guards with a 12 MiB room | As strict: the same loads and assertions. The default room is larger, and `careless_clients.rs` covers that |
| `await_delayed_frames` | Sound. It postpones only the 30 s in which an idle network must come to rest, until delayed frames are in. It also stops that check from passing before they arrive |
| `a_connection_that_has_made_no_call…` | **Weaker**: it no longer saw the connection end. Mended in 4508b8f |
| `audit` | It had also stopped comparing `batches_used`, which no reader of history uses. It still compared details that a lying peer can change in mended history, so it could have called a sound chain diverged. Mended in a90be2a |

The drill's record had gained a field under its old version number, and is now version 2.

## Reports at a restart in a crash epoch (97b0d73)

The argument holds. A quorum of q that included the validator leaves n − q others out, so n − q + 1 reports from peers with
sound disks include one from that quorum. For odd n the number is as before.

It relies on a reporter knowing whether its own disk is sound. For even n the old rule had one report to spare against a
reporter that was itself rolled back with its mark; odd n never had. A peer that answers after enough others have is
also too late to expose a rollback. [Promises](../../docs/reference/promises.md) now says so.

## Not checked here

The simulator, and faults on separate machines: power cuts, partitions, packet loss and wrong clocks.
The mending of history was not checked at 49, where the drills compare only the last 200 blocks.
