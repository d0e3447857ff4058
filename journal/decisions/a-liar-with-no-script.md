# A liar with no script

**Problem.** Two releases in a row were stopped or censored by lawful moves that no test had thought of. The seeded runs of
0.4.0 passed, because their liars only combined moves that somebody had written down after an earlier break.

**Choice.** The liars are true engines behind a few habits that the seed draws, and the one demand is that every honest
payment settles before it expires. `crates/testing/sim/README.md` describes both. The lies are told above the engine, as the scripted ones
are, so the liar needs no knowledge of a protocol's states.

| Option | Why not, or what it gave |
|---|---|
| Mutate single messages, as `Mutate` does | A lie that lasts one message is forgotten. Each known break needs the same lie for seconds. |
| Draw habits once for each seed | Cheap: about 0.3 s of a core for a seed. On 0.4.0 it found one break in 2,100 seeds, and a wait of 15 s. |
| Change one habit, run again, and keep what hurts more (`--tries`) | Found two more. It costs one run for each try. |
| Draw new habits within a run | Not tried. A liar that has been deposed or convicted stays so, and the later habits would have no lead to use. |

## What it found in release 0.4.0

The liar was written on 028d9b0, before the backstop. A seed means its run only on that commit with the liar's first form, which
could also send its parcels past the relays.

| Run with `--improvised` | Habits that it needed | Result |
|---|---|---|
| `--seed 1716` | States that batches of 4 GiB are overdue | A Raft leader that had missed the switch looped, and used up the memory |
| `--seed 134 --validators 7 --tries 100` | Ignores one member's batches, and sends the next leader only heartbeats | Under HotStuff, that member's payment expired |
| `--seed 76 --validators 4 --tries 60` | Grows 200 empty proposals with padded memos from each of its own, sends the next leader only heartbeats, and never votes | After an outage of 8 minutes, two validators held 8,388,552 and 8,388,570 bytes of proposals, of 8,388,608. Nothing committed again. |

It did not find the old complaint that summons to many views, or the decoys behind a panel. Each needs four or five moves in
order, and no single one of them hurts. False distances break no promise by themselves, so the demand cannot show them.

**How unaided that is.** No habit names a case, and the seeds chose and combined the habits. But the list of deeds was written by
a model that had read the six known breaks, and the first form found only the loop. Habits set by hand then showed that the deeds
could express the other two. These general changes followed:

- Shunning one target, keeping votes back, a false statement and false proposals each became common habits.
- One kind of fault leaves a validator deaf to all but heartbeats. Half of the outages lose every vote.
- One seed in four climbs towards memory and not delay. With one sum of both, a second of censorship hid every gain in memory.
- Such a seed may lengthen its outage. While that was drawn afresh, 43 searches all stopped below 1 MB.

So the liar finds new combinations of known kinds of move. It does not find a new kind.

## What it found afterwards

It seldom gets past the deadline, so only 54 of 1,000 runs met the backstop. The promise must rest on the backstop alone, and so
the liar was run with the modules' own complaints taken out, and then with those complaints turned against honest leaders only.
About 570 of 1,000 runs then met the backstop. Of 2,800 such runs none failed, and the longest wait was 6.6 s. The family keeps a
milder form of that: in 40% of its runs no module hears that its leader is late.

Reading the backstop against its argument found what the liar had not:

| Finding | Cause | Cure |
|---|---|---|
| A leader that made 900 blocks a second, and kept them from one distant honest validator, censored another until its payment expired | A batch is owed on a quorum's word, and a validator over 200 blocks behind reported nothing | It reports, and counts arrears (`outrunning.rs`). Its stale reports cost little, since peers discount those of batches that they have committed. |
| After an outage of a few minutes, 16 liars' turns would outlast a payment | Every wait had doubled three times | Only one turn in f + 1 gets longer |
| A liar's plan outlived it, and payments took 250 ms in place of 160 for good | A successor that had not seen the plan announced none of its own | Every view's plan is announced |

The liar could not have found the first, since its own clients never pay so fast. That would cost a second for each simulated one.

With those cures, seeds 0 to 19,999 passed, in 124 minutes of processor time. Of them 376 had 19 validators, 79 had 49, and 1,877
met the backstop. The longest wait was 5.8 s.

Each planted bug was then caught. Planting also showed that the three decoy scenarios passed without the backstop. Two asked only that
some payment settled, and the third's liar was deposed for another reason. They now ask for every payment, and that liar
withdraws its offer to carry batches.

## Before release 0.5.0

Seeds 0 to 19,999 passed again on 14342f5, which rations the lists of reports. As before, 376 had 19 validators and 79 had 49. Of all the runs, 1,864 met the
backstop, and the longest wait was 5.8 s. All 46 planted bugs were caught: 36 on that commit, and the ten of the backstop on the same changes before a rebase.

The liar's clients are too quiet to build a long queue. [That attack](the-backstop.md#a-long-queue) was written by hand.

## With manifests

On 4e5b2ef, seeds 0 to 13,999 passed in 14 minutes. Of them 1,328 met the backstop, and the longest wait was 5.8 s. So did 3,000 ordinary seeds, and
all scenarios, the slow ones too. The backstop's 14 planted bugs were caught, three of which are new. One had to be mended first, since it no longer compiled.
The liar has no habit that forges a manifest, so `manifests.rs` and the mempool's tests do that by hand.

One honest network did reach the backstop. It ran `hotstuff` on seven validators, each offered 37,500 transfers a second, and every job took up to 800 ms.
Four seeds had 1, 4, 0 and 4 turns, and with manifests switched off 0, 4, 0 and 3. So manifests are not the cause. The wait follows slow disks and late timers, but not slow
checks or executions, and the simulator delays those without making timers late. That is not mended. One seed of `panel` there, and ten runs with lighter loads, had no turn.
