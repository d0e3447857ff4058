# The check of the promises on version 0.5, on separate machines

Made by a language model that wrote none of the validator's code. It read the requirements and `docs/concepts/promises.md`, and ran release builds
of 21b283d. This is a first pass, to find faults: the check must be repeated on the final code. Every run is listed.

**It does not pass. After a switch out of `raft` that had to wait, a network with no liar reached the backstop, which breaks `progress`.**
The checker also cut the power once too late, which broke two more lines. No run showed two blocks at a height, a wrong outcome, a stale
read, a lost transfer, a name that paid twice or a buffer over its cap.

## The promises, and what checked each

| Promise | Checked by | Verdict |
|---|---|---|
| A commit has a certificate | `certified` | Kept |
| It is on a quorum's disks before any acknowledgement | `durable`, across five power cuts of all machines | All 1,111,410 receipts held. See [the late cut](#a-power-cut-after-the-end-of-the-load). |
| One block at each height, across switches | `one-chain`, `switches`, `switchyard audit` | Kept; all 19 agreed |
| A read at a height is the same everywhere; a validator that is behind says so | `same-state`, `real-time`. The client reached both sides of each partition. | No wrong or stale answer. See [the late cut](#a-power-cut-after-the-end-of-the-load). |
| Commits go on while a quorum is well | `progress` | Every gap and wait was within its limit. **[The backstop](#the-backstop-after-a-switch-that-waited) took a turn.** |
| With no quorum, commits stall | The record's receipts in each second | None in any whole second without a quorum |
| Buffers stay under the cap | `memory` | Kept: 30 MB buffered and 251 MB resident at most |
| An id settles once; only owners move money; a refusal is true | `ledger`, `refusals` | Kept |
| A name, and each line of a file, pays once; exit status 3 means that nothing was sent | [A script](#names) beside the drill | Kept |
| A validator with an empty disk catches up before it votes | `recovery`, and the logs | Kept |
| The members can recover from too many lost disks, with every receipt | [The runbook](#the-recovery), under load | Kept |
| Nothing stops a validator | Exit statuses and logs | None stopped by itself or logged an error. The destroyed machine's last 80 s of log were lost. |

## The run

Nineteen validators ran on as many one-core machines, with 200,000 accounts. They were at the five sites of `wan5.toml`, with its round trips,
packets of 1,500 bytes, and 1% loss each way between sites. A twentieth machine, with no delay or loss, recorded 2,000 transfers/s for 560 s with seed
7001. A power cut drops all that was not synced, and the machine was back after 3 to 9 s. Each partition lasted 8 s.

| Second | Protocol | Faults, one after another |
|---|---|---|
| 9 to 78 | `panel` | The leader loses power; six do, with the leader; six are cut off; **all lose power** |
| 107 to 167 | `pbft` | One loses power; six do; nine are cut off from ten; **all lose power** |
| 192 to 230 | `hotstuff` | Six lose power; six hear the others and are not heard; **all lose power** |
| 269 to 316 | `raft` | The leader loses power; nine do, with the leader; nine with the leader are cut off; **all lose power** |
| 332 to 339 | `raft` to `panel` | Four lose power just before the switch, which needs 16 |
| 349 to 390 | `panel` | A machine is destroyed, and an empty one takes its place |
| 497 to 527 | `panel` | **All lose power, seven return with no data, and the members recover** |

| | |
|---|---|
| Transfers; receipts | 1,119,991; 1,111,410. The stall of the recovery was as long as a client's timeout of 30 s. |
| p50; p99; longest wait, while a quorum was well | 218; 2,682; 9,059 ms, of 10,000 allowed |
| Longest gap while a quorum was well | 1,345 ms |
| Quorums brought by relays; of a narrow panel | 38,365; 15,516 |
| View changes; lost rounds | 64; 6 |
| A restarted validator voted after | 4.7 s at most |
| The replaced machine voted after | 18.1 s |

The longest wait is near its limit. By the record's seconds it came after the recovery, when these machines took 10 s to clear 30 s of
waiting transfers. Slower machines would break the limit there. The record of 534 MB was checked on the machine that made it, and was not kept.

### The backstop after a switch that waited

With 15 of 19 up, the chain waited 7 s at the last block of `raft`, as the manual says it must. When the others returned, `panel` began, and
within 90 ms the backstop replaced its first leader. That leader had done nothing wrong. Receipts came again within the second, so the harm is one change of leader and a
false count in `backstop_turns_total`.

`count_arrears` in `crates/consensus/engine/src/flow/watch.rs` means that nothing is owed while no leader could make progress. But its `has_quorum` compares the
voters with the running epoch's quorum, 10, and not with the 16 that this block needs. So arrears grow during the wait, and they outlive the epoch.

Seven validators on one machine showed the same at the first try: order a switch out of `raft` under load, kill two before its height, and
start them 12 s later. The drill `switches-with-most-down` misses it, since it brings validators back before it orders the switch.

### A power cut after the end of the load

This was the checker's mistake. Replacing the machine delayed all later faults by 37 s, so a power cut of four validators came at second 567,
while the drill was fetching their histories. `durable` failed for those four with `connection reset`, and `same-state` for three that gave no
last balances. The manual says to heal all faults before the end.

A second `record`, of 5 s with no faults on the same network, compared all 29,297 blocks and 2,000 balances at all 19 validators, and kept
every line. It does not make the first run a pass.

### The recovery

The seven validators without data took about 26 s to reach the others' height, 26,800. The twelve with their own disks had sealed up to three
different later blocks, and the decision kept the highest, 26,806. From `propose` to the end of `submit` took 1.1 s. The same `submit`, 2,200 blocks
later and under another protocol, succeeded with the same checkpoint.

### Names

A script paid named transfers and named files of 100 or 4,500 lines with the real commands, throughout the faults. It ran most of them twice at once,
killed runs at random, and ran them again later and at the end. Some transfers ran only once, to test their exit status. It is not in the repository.

| | |
|---|---|
| Names; lines; runs | 280; 69,657; 1,037, of which 158 were killed |
| Lines of names that were run to the end | Each is in the payer's statement exactly once |
| Heights and indexes that runs had given | All 214,425 agree with the statements |
| Saved receipts | All 425 verify after the recovery |
| Other contents under a used name | All 44 were `conflict` |
| Transfers that ran once and ended with 3 | None of the 3 is in a statement |

The scripts were first tried twice on seven validators on one machine, with kills, two switches and a recovery. The drill kept every line both times.
In the first trial a mistake in the script held the recovery back past the last reruns, so they failed. Its statements were also doctored on purpose,
and the script reported the doubled line. The second trial kept every name. In a third, `record --compare-last 100` kept every line on a network that had recovered.

## Changes, read a second time

| Change | Verdict |
|---|---|
| `recover` proves a height by its header (4404524) | **Sound.** The header passes the same checks of its certificate, and of recoveries, as a block did, and `recover` used nothing else of the block. It asks for no accounts, which is why a height older than the ledger's proofs still gets a certificate. The late `submit` above shows that it does. |
| The drill follows with its last block's hash (4404524) | **Sound**, and no check is weaker. It followed through the recovery above. |
| No search of the backlog while catching up (e1491d8) | **Sound.** `name_withholder` already did nothing for a validator that is behind, so only the search is saved. Its test counts the searches in all four cases. |
| A wiped validator beside a survivor (0039d15), and the other tests of recoveries (773ff52) | **The old tests were wrong,** since a second copy of a payment may lawfully make an empty block. The new ones are as strict wherever the old ones could pass, since they then demand the same. They cannot tell when a later, empty block was sealed, only when it was proposed. |
| `an_oversized_message_ends_only_its_own_call` passes over empty messages | **The old test was wrong, and the new one is as strict.** `docs/reference/api.md` promises an empty message every 100 ms while submissions are arriving. Only a wholly empty one is passed over. An answer, a pulse or an end without `too_large` still fails, and empty messages stop when the bytes do. |

## Not checked

- A power cut of the `pbft` leader with a quorum left. The lead moved between the question and the cut, and the later six did not include it.
- Load across a power cut after the recovery, and a recovery that accepts a loss or runs under `raft`.
- 49 validators, 20,000 transfers/s, liars, wrong clocks, slow disks, pruning and old releases' data, on separate machines.
- The simulator, the Python client and the drills of `scripts/drills.sh`.
