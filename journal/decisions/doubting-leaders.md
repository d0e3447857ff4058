# Liars that cost one timeout each

**Problem.** With 16 liars among 49 on real processes, HotStuff missed its bound of 1 s under `mute` (steady p99 7,849 ms)
and `withhold-from-followers` (15,940 ms). Those runs shared their machine, so the attacks were first rebuilt in virtual
time. There the liars had never claimed to be central. Once they did, 24 honest validators benched themselves as remote,
and liars held 16 of the 25 turns.

**Constraint.** Release 0.1.0 must run in the same network. Its voters check the memo, so the bench's rules had to stay,
and everything new goes through the set that a timeout names.

## Leaders

| Option | Verdict |
|---|---|
| Suspect whoever is not seen voting, at once | Ruled out on paper. With 16 mute, all 33 votes are needed, and one wrong opinion sinks the round |
| Give a doubted leader a short wait, and name all who are doubted | Chosen. An honest leader that is wrongly doubted is nearly always in time |
| Doubt validators that miss certified proposals | Chosen, but it learns nothing while no proposal is certified |
| Doubt validators that send no timeout for a failed round, or no complaint in PBFT | Chosen. It covers that case |
| After two failures, give up the next 22 rounds | Ruled out on paper. Liars could send 16 honest validators ahead, and then stop voting |
| After two failures, substitutes in every other round | Chosen. It is the one rule that 0.1.0 lacks |
| Doubt withholders | Ruled out on paper. A lying leader can name any sender for a batch, and would bench whom it likes |
| PBFT complains early of a new leader that sent no complaint | Written, and dropped before it ran. Liars could keep one honest validator a view ahead for ever |

At first the last good leader was the first substitute in only three proposals of four, like the understudy. Those are
the very proposals after which two rounds fail, and with every third validator shy the p99 rose from 925 to 1,461 ms.

## Batches

Three gaps in the quarantine explained `withhold-from-followers`:

- A sender was named only when its batch committed. A lying leader that serves nothing commits nothing.
- 16 accomplices and one honest holder made 17 claims, so each leader fetched the batch and proposed it as the holder's.
- The quarantine lapsed after 10 s, since it left nobody anything to fetch.

`flood-bytes` then failed on real processes, with a steady p99 of 1,579 ms. Its first 3 s lost three rounds. The likely
cause: flooders were named a few at a time, and each slow round left the next leader more junk. Holding back all large
batches always would slow payment files, so they wait for a quorum only while somebody is in quarantine. The next run
gave 536 ms. A flood of batches under 64 KiB gets past that rule, and has not been measured.

## In virtual time

HotStuff, 49 validators, the first 15 s of the attack, one run each. A *shy* liar does everything but propose. "In turn" is
the 16 that would lead one after another.

| p99, and longest gap between commits, in ms | Every third, before | After | In turn, before | After |
|---|---|---|---|---|
| `mute` | 1,136, 1,081 | 651, 588 | 5,082, 5,098 | 866, 845 |
| `withhold-from-followers` | 2,246, 2,175 | 587, 510 | 4,571, 4,519 | 879, 941 |
| `shy` | 925, 939 | 1,048, 952 | 4,461, 4,519 | 2,042, 2,087 |
| `equivocate`, never caught | 939, 939 | 1,048, 952 | 4,468, 4,519 | 2,032, 2,087 |
| `slow` | 629, 290 | 614, 296 | 643, 289 | 657, 302 |
| `censor` | 406, 244 | 406, 244 | 843, 763 | 843, 763 |

With no fault the p99 is 281 ms, before and after. Under `slow`, every third, the median fell from 305 to 208 ms.

## On real processes

The `long/` drills: 16 liars among 49, `wan5.toml`, 20,000 transfers/s for 20 s, on a 32-core machine that was often busy with
other work. Each run gives the p99 in ms from 5 s on, the p99 of the whole run, and the view changes or lost rounds. All runs
are listed, oldest first. They span the changes: the first of PBFT `mute` came before its roll of complaints, and the first of
HotStuff `flood-bytes` before the rule on large batches.

| Liars | `pbft` | `hotstuff` |
|---|---|---|
| `boast` | 758 / 745 / 0; 253 / 312 / 0 | 320 / 346 / 0 |
| `censor` | not run | 380 / 396 / 0 |
| `cheat-clients` | not run | 331 / 397 / 0 |
| `deaf` | 412 / 1,810 / 2 | not run |
| `equivocate` | 410 / 453 / 8 | not run |
| `flood-bytes` | 590 / 572 / 0 | 1,579 / 2,082 / 3; 536 / 770 / 1 |
| `flood-hashes` | 354 / 364 / 1 | 419 / 416 / 2 |
| `forge` | 367 / 394 / 2 | 451 / 447 / 2 |
| `hoard` | 397 / 1,093 / 1 | 430 / 1,089 / 2 |
| 16 kinds mixed | 326 / 601 / 1 | 530 / 943 / 3; 430 / 935 / 3 |
| `mute` | 1,227 / 3,778 / 5; 394 / 1,840 / 2 | 481 / 1,071 / 3 |
| `silent` | 436 / 1,452 / 3 | 461 / 614 / 1 |
| `slow` | 261 / 1,357 / 2 | 666 / 692 / 5 |
| `usurp` | 276 / 279 / 0 | 412 / 416 / 0 |
| `withhold-from-followers` | 260 / 1,962 / 2 | 402 / 987 / 1 |
| `withhold-from-leader` | not run | 421 / 430 / 0 |

`mislead` was not run, nor `flood-future`. HotStuff `equivocate` was run only before the changes, and gave 927 ms.

With 16 frozen, `full/hotstuff-silence` gave a steady p99 of 3,588 ms, and 567 ms once the client was mended:
see [client-failover.md](client-failover.md).

## Three lying PBFT leaders in a row

A later run of `long/pbft-liars-withhold-from-followers` (seed 2342775905) failed: steady p99 2,713 ms, longest gap 4,059 ms.
Three liars led in a row, about 1.3 s each, and the first honest leader was deposed within 1 s. The causes come from
reading the code. Each has a test that fails without its fix.

| Cause | Fix |
|---|---|
| Every liar claims to be central, against half of the honest validators | That counts for nothing after a view that certified nothing |
| Quarantine had no bearing on who leads | The last f senders in quarantine are passed over for a minute. A lying leader can name any sender, so this only ranks, and never covers more than f |
| A proposal that nobody could complete bought its batches six round trips, and its bytes looked like saturation | A *starved* proposal buys neither. It is next in line and lacks a batch, while none of its batches comes and nothing commits |
| When saturation ended, deadlines shrank eightfold at once, under a leader that was still clearing the backlog | Its time starts again then, and at its first commit |

Counting a proposal only while it is young was ruled out on paper: under overload, honest proposals are old too.

In virtual time, `wan -- pbft withhold-from-followers drawn --seconds 5 --transfers 100`, 49 validators:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Longest gap in ms, before | 1,031 | 1,031 | 1,939 | 1,074 | 1,074 | 1,030 |
| After | 838 | 854 | 952 | 908 | 1,487 | 884 |
| Changes of leader, before | 2 | 2 | 3 | 1 | 2 | 2 |
| After | 1 | 1 | 1 | 1 | 3 | 1 |

Seed 5 got worse, and was not traced. A liar with no batch in the starved proposals is not named, and may lead next. No
seed was as bad as the drill. Among 25 validators the gap fell from 1,031-1,075 to 830-887 ms on 8 seeds. There, PBFT with
no fault, `kill` or `mute`, and HotStuff with withholders, gave the same figures before and after.

## An idle network that never rested

Seed 55789 had one dead validator of six, and honest ones that still distrusted each other. They named four for a bench of
three, the dead one lost its seat, and each filler brought its turn again. The bench's rule could not change, so a
validator now starts only one change of leader while it has nothing to order.

## What it still costs

- The first 2 or 3 s of an attack. A faulty PBFT leader costs about 1 s, and so may the next, so a p99 over 20 s that holds the
  attack's start can exceed 1 s. While mute liars let nothing commit, nothing marks them out, so the first successor is
  one of them about half the time.
- Liars that look healthy until their turn cost a timeout each, once, and miss the bound while that lasts.
- A leader that stays inside the short wait is never benched.
- On paper, two lying leaders in a row can keep their proposals and votes from 16 honest validators, who then look absent
  and can be benched. That has not been measured.
- Ten validators, five of each release, kept every promise under freezes, kills, switches and three mute liars. The
  longest gap was 1,713 ms.

## Sixteen frozen, and pauses among the rest

**Problem.** With the first 16 frozen, HotStuff's p99 on separate machines was 473, 629 and 934 ms, against a target of 600. Those
machines lost up to 0.8 of their 4 cores to their hosts.

| Guess | Test | Result |
|---|---|---|
| A frozen validator leaves the bench every 256 proposals, and costs a round | 60 s of virtual time | p99 415 ms, longest wait 450. Not the cause |
| Something that only real processes do | 49 on a quiet machine, 4,000 transfers/s, three runs of 40 s | 458, 481, 479 ms. Not the cause |
| Every one of the 33 is needed, so each one's pause is the network's | The same, while one of six validators was paused for 20 to 160 ms, about five times a second | 815, 647, 662, 711 ms. It looks like the miss, but the pauses on those machines were not recorded |
| A pause also makes an honest leader look late, and one validator's haste then sinks its round | c4ad898 doubts no late leader while 16 are unfit. Runs alternated with those above | Quiet: 476, 481, 465 ms. With pauses: 641, 635, 653, 690 |
| Doubts left by an earlier freeze sink rounds in the next | The drill's two freezes, twice over. Steady p99 without c4ad898, and with it | 851, 945, 1,085 ms; 1,257, 1,044, 1,275. Not the cause |

The drill's steady p99 is so high because it counts transfers that are due just before the next freeze or thaw, and are caught by it. In between,
the slowest transfer of a second mostly took 460 to 700 ms.

The change won all four pairs with pauses, by less than the runs differ, and lost all three of the last row. It was removed.
What remains is arithmetic: a transfer needs three or four waves in a row, and each waits for the slowest of 33.
