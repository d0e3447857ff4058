# The seventeenth check

This check covers a release build of commit bd0f1208. The model that made it wrote none of that code. Each drill had six processors, with four or five other runs beside it.
The load average was between 40 and 120 on 32 processors, so no time here is a measure of speed.

**All 43 drills and all four runs through adapters kept the promises that they check. Each ran once on this commit.** Trials on an earlier commit found one bug that lost a message, which has been mended.

## What is promised, and what was checked

The numbers are those of [Promises](../../docs/reference/promises.md).

| Promises | Checked by |
|---|---|
| 1 to 5: finality, one chain, one state, progress and the cap on buffers | The drills |
| P1 to P7: ids, names, order, undone answers, keys, refusals and fresh reads | The drills |
| S1 to S10: holds, deals, linked lines, supplies, deadlines and fences | The banking drills |
| O1, O3 to O5, O8 and O17: switches, harmed disks, recoveries and full disks | The drills |
| P8, P9 and S11: feeds, statements, and paying once through an adapter | The three banks below. They had no second adapter and no accepted loss. |
| O14, as far as payments go on through changes of members | The three banks |
| R8: an observer halts after a loss | One trial, without load |
| P10 to P15, R1 to R7, S12, and the other promises to operators | Not checked here. Nor were power cuts, wrong clocks, overloads or 49 validators. |

## The drills

The table gives the longest wait in seconds, without the time in which no quorum was well.

| Drill | `panel` | `pbft` | `hotstuff` | `raft` |
|---|---|---|---|---|
| `banking` | 0.6 | 0.6 | 0.9 | 1.3 |
| `banking`, with the seed that failed in [the sixteenth check](the-sixteenth-check.md) | 0.9 | 1.2 | 2.7 | 0.4 |
| `banking-recoveries` | 1.2 | 1.1 | 1.4 | 0.7 |
| `crashes` | 0.4 | 0.2 | 0.6 | 0.3 |
| `disks` | 1.5 | 2.0 | 0.2 | 0.2 |
| `partitions` | 0.7 | 0.6 | 0.5 | 0.6 |
| `pauses` | 0.4 | 0.3 | 0.3 | 0.3 |
| `mix` | 0.4 | 0.3 | 0.2 | 0.2 |
| `silence` | 0.4 | 0.4 | 0.2 | 0.3 |

In `banking-switches`, `banking-liars`, `banking-snapshots`, `switches`, `turncoats` and `liars-scheme`, the longest wait was 1.0 s. In `sites-mix`, with 19 validators, it was 6.4 s, and the p99 was 6.0 s.

The three drills that had got a needless `busy` in the sixteenth check ran with the same seeds: `raft-banking-recoveries` with 1092012919, `hotstuff-banking-recoveries` with 2659339583, and `banking-switches` with 4247796672.
Most of that check's failures came with under two processors for a drill. Such crowding was not repeated, so this check says nothing about starved validators.

## Three banks through their adapters

A new harness, which is not in the repository, has 24 senders exchange pacs.009 messages for 50 s. They repeat some, return a part of those, and then try to return too much.
Meanwhile it kills adapters, deletes their inboxes and indexes, and restores old inboxes. It kills, pauses and wipes validators, admits a member, retires it and switches protocol.
At the end one adapter loses all its data. Every inbox, feed, statement and balance must match what the senders were told. No lies were planted to test this judge.

| First protocol | Payments and returns | Faults and changes | Wrong or missing | The lost inbox was whole after |
|---|---|---|---|---|
| `panel` | 3,929 | 21 | 0 | 8.4 s |
| `pbft` | 6,165 | 17 | 0 | 5.4 s |
| `hotstuff` | 5,892 | 19 | 0 | 5.4 s |
| `raft` | 6,338 | 24 | 0 | 9.3 s |

## Trials as a user

These were made on commit 90ae81b5. They found the following.

| Finding | On bd0f1208 |
|---|---|
| A payee stopped asking for a message once the payer's standby said that it had no copy. The message never came, although the payer's first adapter returned with it, and nothing told either bank. | Mended. The same script now gets the message. |
| A validator took a broken symbolic link named `checkpoint.json` for no checkpoint. | Mended. It refuses to start. |
| The rewritten test of the archive had lost the case of a missing folder. That of checkpoints stopped watching at the first refusal. | Mended. The second demands a refusal and then watches for 10 s. The old one demanded none, and watched for 120 s. |
| A `status` that began within 15 ms of a validator's kill and wipe still said that all four vote, in 19 of 48 trials. The next call was right. One script believed it and restored a second validator's disk, so its network stalled and needed a recovery. | Not mended |
| If a checkpoint is newer than every disk and its keys, the validators refuse each other. The runbook gives the cure, but neither `status` nor `recover propose` names the file. | Not mended |
| With all validators killed, a read's error can advise the user to check the speed of the client's line. | Not mended |

These trials passed on both commits:

- The commands of the README and of `docs/start` ran as written, with `curl`, Python and the demo. The Rust example and `cargo install` were not tried.
- An archiver and a validator refused an archive that was missing or older than their `archive-end`. A damaged record stopped the archiver. The manual's cures worked, also after an accepted loss.
- Five kinds of bad checkpoint stopped a validator with a clear error. With a good one, empty and restored disks caught up, and a new machine copied nothing from three holders of replaced keys in 20 s.
- A client that made 100 to 2,900 reads a second was refused none, although the validators froze for 3 s and later lost their quorum.

Checkpoints were also tried under `raft`, and across an admission and a retirement, on the earlier commit only. The script for `raft` passed once, and its second run was the one that `status` misled.

## Two limits of the checkers

The independent checker that was written for release 0.6.0 could not run. It knows only format version 2, and this release upgrades such a genesis in its first block. So nothing here recomputed state roots with other code than the product's.

The drill demands that a submission which got `out_of_order` never settles, while [Errors](../../docs/reference/errors.md) says that it still can. A developer saw that line break once in a starved drill, whose record is lost.
It did not break here, and neither the drill nor the manual was changed.
