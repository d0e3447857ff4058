# The check of the promises on version 0.3, repeated on the final code

Made by a model that wrote none of the code, on e4927eb. All 90 drills kept every promise: 51 at 49 validators and 39 small
ones. None showed two blocks at a height, a wrong outcome, a stale read or a lost transfer. The simulator passed
all 20,000 seeds from 700,000, with 853,202 blocks and 43,921 epochs.

The drills are all those of `scripts/drills.sh`, with release-built validators on one otherwise idle 32-core machine. At 49
they ran one at a time, on `wan5.toml` at 20,000 transfers/s, and their folders were in memory, so a sync cost nothing. The
small ones ran four at a time on a disk, with real syncs. Every run is listed, and each drill had a new seed.

Times are in ms. The *steady* p99 leaves out the 5 s after a fault or the start of the load. *Gap* is the longest time
without a receipt. *Changes* are view changes + lost rounds. Comparisons are with [the third check](the-third-check.md).

## What passed, and is still a concern

- **One slow start under PBFT's `withhold-from-followers`.** It took four view changes, with a p99 of 2,818 against 652, and
  the slowest transfer took 4,911. The cause was not traced, and [did not recur](#the-slow-start-run-again).
- **The start of other attacks.** Over the whole 20 s, the p99 was also above 1 s under PBFT's `slow` (1,045) and HotStuff's
  `shy` (1,054) and `withhold-from-followers` (1,159).
- **Liars can turn the intake window on.** It [cost nothing](#the-changes-since-1cbe56b) at the reference load, and should slow a burst.
- **Overload still costs most of the capacity.** 19,606/s committed, against 4,956. That is one run of each, and a quarter of
  the 78,852/s that version 0.2 committed under a smaller flood.
- **HotStuff is close to the bound of 1 s**, with steady p99s of 894 in `full/hotstuff-silence` (591 before), 853 under `shy`
  and 765 under `slow`.
- **`full/mix`** had a p99 of 2,213 against 1,181, with other faults drawn.

Restarts were quicker. A killed leader voted again after 1.3 to 2.4 s, against 2.4 to 3.5. The slowest return with a sound
disk took 6.1 s, of 10 allowed.

## Crashes, disks, switches and floods

| Drill | Seed | Verdict | p99 | Steady p99 | Gap | Changes | Votes again; with a harmed disk |
|---|---|---|---|---|---|---|---|
| `full/crashes` | 1022923099 | kept | 2,565 | 276 | 375 | 10 + 0 | 4,948 |
| `full/disks` | 1889295288 | kept | 443 |  | 276 | 7 + 0 | 2,304; 1,283 |
| `full/hotstuff-leader` | 1961742227 | kept | 454 |  | 185 | 0 + 2 | 1,332 |
| `full/hotstuff-silence` | 3119001361 | kept | 1,249 | 894 | 718 | 0 + 4 | 91 |
| `full/mix` | 3323979621 | kept | 2,213 |  | 608 | 16 + 0 | 4,559; 5,919 |
| `full/overload` | 1101233065 | kept | 335 | 289 | 906 | 1 + 0 |  |
| `full/pbft-leader` | 2906614122 | kept | 840 |  | 665 | 2 + 0 | 1,750 |
| `full/raft-leader` | 3848319792 | kept | 703 |  | 461 | 2 + 0 | 2,378 |
| `full/raft-silence` | 239381934 | kept | 1,686 | 488 | 874 | 1 + 0 | 107 |
| `full/switches-16-down` | 505534023 | kept | 705 | 328 | 384 | 5 + 2 | 6,147 |
| `full/switches-with-kills` | 51564053 | kept | 814 |  | 556 | 10 + 5 | 3,093 |
| `full/switches` | 4058365572 | kept | 343 |  | 117 | 2 + 0 |  |
| `long/flood` | 3953941325 | kept | 240 | 239 | 261 | 0 + 0 |  |

| Overload | Offered/s | Committed/s | `busy` | Unanswered |
|---|---|---|---|---|
| `full/overload` | 1,176,423 | 19,606 | 4,458,091 | 0 |
| `small/pbft-overload` | 232,646 | 38,366 | 1,327,211 | 0 |
| `small/hotstuff-overload` | 252,685 | 42,952 | 1,332,978 | 0 |
| `small/raft-overload` | 231,101 | 38,514 | 1,306,974 | 0 |

In `full/overload`, a validator held at most 103.5 MB in buffers and 419 MB resident, and the consensus thread's longest pause was 151.

`long/flood` gave a receipt for each of 11,998,626 transfers in 600 s, among 16 flooding liars. An honest validator held at most
12.2 MB in buffers and 377 MB resident. The later peak was 1.06 times the earlier, of 1.10 allowed. The consensus thread made 875
allocations a block, of 2,089 in the process, and its longest pause was 84.

## Sixteen liars under PBFT

| Liars | Seed | Verdict | p99 | Steady p99 | Gap | Changes |
|---|---|---|---|---|---|---|
| 16 kinds | 700313743 | kept | 413 | 324 | 312 | 1 + 0 |
| `boast` | 2039654663 | kept | 259 | 246 | 137 | 0 + 0 |
| `censor` | 195220395 | kept | 438 | 281 | 277 | 3 + 0 |
| `cheat-clients` | 2283254883 | kept | 244 | 240 | 112 | 0 + 0 |
| `deaf` | 2073482007 | kept | 765 | 511 | 893 | 1 + 0 |
| `equivocate` | 294446010 | kept | 427 | 426 | 126 | 2 + 0 |
| `flood-bytes` | 2237825003 | kept | 272 | 271 | 129 | 0 + 0 |
| `flood-future` | 2511780376 | kept | 248 | 249 | 124 | 0 + 0 |
| `flood-hashes` | 3832362103 | kept | 466 | 469 | 200 | 3 + 0 |
| `forge` | 1766509384 | kept | 518 | 520 | 170 | 1 + 0 |
| `hoard` | 1460702624 | kept | 764 | 355 | 921 | 1 + 0 |
| `mislead` | 80821015 | kept | 318 | 337 | 164 | 0 + 0 |
| `mute` | 1679992072 | kept | 985 | 532 | 782 | 3 + 0 |
| `shy` | 2477360741 | kept | 651 | 284 | 537 | 1 + 0 |
| `silent` | 433644193 | kept | 804 | 396 | 505 | 3 + 0 |
| `slow` | 1060613851 | kept | 1,045 | 279 | 893 | 2 + 0 |
| `usurp` | 2925786082 | kept | 268 | 250 | 130 | 0 + 0 |
| `withhold-from-followers` | 1360127643 | kept | 2,818 | 235 | 1,400 | 4 + 0 |
| `withhold-from-leader` | 953165415 | kept | 423 | 328 | 126 | 0 + 0 |

### The slow start, run again

To see whether the intake window caused it, the same seed ran twice on e4927eb and twice on 6d335cd, which has no window.
None of the four had the row of view changes, so they neither blame the window nor clear it. In the slow run, uncommitted batches
were sampled at 8.9 MiB, near the 10 at which it starts.

| Commit | Verdict | p99 | Steady p99 | Gap | Changes |
|---|---|---|---|---|---|
| e4927eb | kept | 849 | 277 | 539 | 1 + 0 |
| 6d335cd | kept | 906 | 335 | 562 | 1 + 0 |
| e4927eb | kept | 648 | 275 | 446 | 1 + 0 |
| 6d335cd | kept | 771 | 252 | 523 | 1 + 0 |

## Sixteen liars under HotStuff

| Liars | Seed | Verdict | p99 | Steady p99 | Gap | Changes |
|---|---|---|---|---|---|---|
| 16 kinds | 3244709710 | kept | 738 | 472 | 567 | 0 + 3 |
| `boast` | 4059210337 | kept | 462 | 353 | 405 | 0 + 0 |
| `censor` | 2726635329 | kept | 402 | 385 | 142 | 0 + 0 |
| `cheat-clients` | 3772914722 | kept | 358 | 329 | 186 | 0 + 0 |
| `deaf` | 1391223059 | kept | 485 | 482 | 438 | 0 + 2 |
| `equivocate` | 201150074 | kept | 665 | 687 | 402 | 0 + 3 |
| `flood-bytes` | 226941838 | kept | 728 | 477 | 534 | 0 + 1 |
| `flood-future` | 3667703239 | kept | 372 | 364 | 147 | 0 + 0 |
| `flood-hashes` | 199080644 | kept | 465 | 453 | 195 | 0 + 2 |
| `forge` | 642070086 | kept | 473 | 472 | 176 | 0 + 2 |
| `hoard` | 673027517 | kept | 490 | 459 | 524 | 0 + 3 |
| `mislead` | 693727591 | kept | 370 | 346 | 198 | 0 + 0 |
| `mute` | 2947839995 | kept | 943 | 451 | 475 | 0 + 3 |
| `shy` | 2030798767 | kept | 1,054 | 853 | 642 | 0 + 13 |
| `silent` | 3251106231 | kept | 785 | 457 | 499 | 0 + 1 |
| `slow` | 733386487 | kept | 769 | 765 | 376 | 0 + 5 |
| `usurp` | 295156587 | kept | 455 | 456 | 161 | 0 + 0 |
| `withhold-from-followers` | 1272205802 | kept | 1,159 | 410 | 617 | 0 + 2 |
| `withhold-from-leader` | 3150426459 | kept | 486 | 511 | 145 | 0 + 0 |

## Small networks

`pruning` and `history`, whose fixes the third check only read, are among them.

| `small/` | Seed | Verdict | p99 | Steady p99 | Gap | Changes | Votes again; with a harmed disk |
|---|---|---|---|---|---|---|---|
| `history` | 3421874746 | kept | 53 | 50 | 65 | 9 + 0 | none; 3,270 |
| `hotstuff-crashes` | 812234826 | kept | 25 |  | 17 | 0 + 13 | 1,293 |
| `hotstuff-disks` | 960139928 | kept | 27 | 20 | 84 | 0 + 27 | 1,444; 5,303 |
| `hotstuff-mix` | 1532793810 | kept | 46 | 18 | 97 | 25 + 17 | 3,267; 11,587 |
| `hotstuff-overload` | 3614406821 | kept | 59 | 33 | 206 | 0 + 0 |  |
| `hotstuff-pauses` | 1555446670 | kept | 206 |  | 250 | 0 + 17 | 72 |
| `hotstuff-silence` | 1193910348 | kept | 168 | 27 | 212 | 0 + 37 | 52 |
| `liars-boast` | 1929972194 | kept | 23 |  | 27 | 2 + 0 | 523; 1,246 |
| `liars-censor` | 954987814 | kept | 122 |  | 108 | 4 + 3 | 523; 1,258 |
| `liars-cheat-clients` | 1626484590 | kept | 24 |  | 35 | 2 + 0 | 517; 1,270 |
| `liars-deaf` | 325416807 | kept | 219 |  | 328 | 4 + 4 | 523; 1,317 |
| `liars-equivocate` | 3646862267 | kept | 73 |  | 210 | 5 + 3 | 787; 1,271 |
| `liars-flood-bytes` | 2970955492 | kept | 146 |  | 216 | 2 + 1 | 622; 1,250 |
| `liars-flood-future` | 338958982 | kept | 31 |  | 72 | 2 + 0 | 515; 1,263 |
| `liars-flood-hashes` | 1361695468 | kept | 160 |  | 221 | 4 + 2 | 544; 1,266 |
| `liars-forge` | 3349536754 | kept | 172 |  | 94 | 4 + 3 | 523; 1,286 |
| `liars-hoard` | 4019154884 | kept | 236 |  | 377 | 4 + 3 | 514; 1,261 |
| `liars-mislead` | 2351771060 | kept | 33 |  | 138 | 2 + 0 | 776; 1,519 |
| `liars-mute` | 4119329529 | kept | 232 |  | 371 | 4 + 3 | 817; 1,511 |
| `liars-shy` | 1164910512 | kept | 246 |  | 348 | 4 + 3 | 530; 1,263 |
| `liars-silent` | 2843307721 | kept | 278 |  | 425 | 4 + 3 | 784; 1,271 |
| `liars-slow` | 827145113 | kept | 257 |  | 344 | 4 + 4 | 532; 1,266 |
| `liars-usurp` | 4203783893 | kept | 35 |  | 18 | 2 + 0 | 812; 1,274 |
| `liars-withhold-from-followers` | 2505317370 | kept | 173 |  | 209 | 4 + 0 | 784; 1,271 |
| `liars-withhold-from-leader` | 4094606143 | kept | 160 |  | 172 | 2 + 2 | 321; 1,273 |
| `pbft-crashes` | 3240619902 | kept | 23 |  | 34 | 11 + 0 | 1,294 |
| `pbft-disks` | 987103240 | kept | 74 |  | 265 | 12 + 0 | 1,472; 1,974 |
| `pbft-mix` | 4137055323 | kept | 226 | 10 | 358 | 32 + 16 | 2,678; 8,655 |
| `pbft-overload` | 2529870140 | kept | 124 | 49 | 798 | 1 + 0 |  |
| `pbft-pauses` | 2612363845 | kept | 253 |  | 273 | 8 + 0 | 85 |
| `pbft-silence` | 2301698287 | kept | 205 | 26 | 295 | 2 + 0 | 49 |
| `pruning` | 3864175069 | kept | 885 | 22 | 587 | 78 + 28 | 4,326; 8,043 |
| `raft-crashes` | 2587000116 | kept | 27 |  | 28 | 5 + 0 | 625 |
| `raft-disks` | 193863324 | kept | 23 | 13 | 83 | 13 + 0 | 710; 4,759 |
| `raft-mix` | 1687881346 | kept | 72 | 97 | 277 | 23 + 11 | 4,650; 11,552 |
| `raft-overload` | 890373130 | kept | 224 | 58 | 278 | 0 + 0 |  |
| `raft-pauses` | 479545002 | kept | 256 |  | 279 | 4 + 0 | 67 |
| `raft-silence` | 3979901749 | kept | 253 | 24 | 335 | 2 + 0 | 55 |
| `switches` | 3387586518 | kept | 668 | 321 | 519 | 11 + 6 | 3,144 |

## A doctored record

A run of seven validators with `--faults kill-leader,wipe` (seed 2402376397) kept every promise, with a p99 of 9, a gap of 7 and
3 + 0 changes. They voted again after 275, and 775 with the empty disk. Its record passes `switchyard-drill check`, and each of six
edits to the file broke it:

| Edit | Broken line |
|---|---|
| One bit of a receipt's index, of its outcome, or of its block's hash | `durable` |
| One bit of a certificate's signature; one signer written twice | `certified` |
| One bit of a balance | `same-state` |

## The changes since 1cbe56b

A reading found nothing that could give a wrong answer or lose data.

| Change | Why it is safe | What no drill shows |
|---|---|---|
| The intake window | It only says `busy`, before a batch is sent. With nothing under way, it has room for the largest submission | A file or a burst among liars |
| Batches of up to 16 KiB share packets | They still count as bulk, so votes keep their room, and they fit the votes lane's frames | Votes that wait behind them on a thin or lossy link |
| The slower pace | It changes only timing, within the same fourfold limit | Any of it: it starts at 73 validators |

**Liars can make the network look crowded.** The count includes batches that only one validator was given. At 49 each peer's
share is 1.2 MiB, so nine liars can pass the 10 MiB. Under `flood-bytes`, four honest validators were sampled every 2 s, and 53 of
96 samples were above it, at up to 14 MiB. Yet the steady p99s were 271 and 477, against 272 and 496 without the window.

Liars cannot close the window. It is 192 KiB and about 0.7 s of the validator's own commits, so it does not bind a steady load
that commits sooner than that. A quiet validator's burst starts from 192 KiB, not about 950, and about doubles with each commit.
If liars also hold commits at 1 s, a validator takes about 700 KB/s. These three figures are worked out, not measured.

## Tests that were changed since 1cbe56b

No limit, workload or seed was changed.

| Test | Verdict |
|---|---|
| The disk in memory | As strict about durability. A removed file stays usable while it is open, as on the real disk, and is gone after a power cut or a wipe. The error that went is one that no real disk gives. As before, such a file takes none of the capacity |
| The simulator's glut | Unchanged, and one glut is under 10 MiB, so the window does not cut it short. **Two that overlap now reach less far**, since intake stops near 10 MiB. It also means that seeds hardly ever meet the window: one in 200 has gluts at all |
| `validators_that_are_flooded_together…` | New. It shows that the window closes and that commits resume. **No test is aimed at its widening with commits**, or at its staying wide through an outage |

## Not checked here

- The unit tests and the simulator's scenarios.
- A rolling upgrade, and collectors at 49. The third check ran both on ea00012.
- Faults on separate machines: power cuts, partitions, packet loss and wrong clocks. Slow disks, and real syncs at 49.
- More than 49 validators, and files of payments.
- The mending of history at 49, where the drills compare only the last 200 blocks.
