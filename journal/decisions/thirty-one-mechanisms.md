# Thirty-one mechanisms

**Problem.** A review of release 0.3.0 counted 31 mechanisms for liveness and speed, most of them added against one liar or one
missed figure. Two of them together let a liar censor everyone, and none replaced a leader that was always 200 ms late. The plan was
to put four general ones in their place (a flush rule, a deadline, a schedule and a window), to end with about a dozen, and to have
fewer lines.

**Result.** The deadline, the schedule and the window were built, and scenarios show that both faults are gone.
Of the 31, 4 were deleted, 12 replaced and 15 kept.
**The count did not fall, and the code grew.** With relays and the panel there are about 31 again.

A language model that wrote none of the code made this account, by reading commit 7cf03bb. It measured nothing but the sizes.

## What became of each

*Earlier* figures are from this journal's older entries, as a review of 0.3.0 quoted them. The others come from
[one-deadline.md](one-deadline.md) (D), [one-schedule.md](one-schedule.md) (S) and [one-window.md](one-window.md) (W). D and S are single
simulated runs of 49 validators on `wan5.toml`, and give the slowest transfer in ms unless a cell says otherwise. W is real processes.
In D, "before" is release 0.3.0, and "after" has all of 0.4.0's changes. In S, "before" already has relays and the deadline, and
differences under about 150 ms mean little. So only a figure marked *without it* isolates one rule.

### Packets and pace

| | Mechanism of 0.3.0 | Verdict | Earlier | For 0.4.0 |
|---|---|---|---|---|
| 1 | Collectors, which passed quorums on while every vote still went to everyone | Replaced by relays, to which alone a vote goes | No gain; 257 to 290 ms when forced on | Not measured by itself. See [relays.md](relays.md) |
| 2 | Timetables, by which a vote that was in no hurry waited for other frames | Deleted | 239 to 224 ms in one run | Not measured by itself |
| 3 | The leader's leaving near batches to ripen | Deleted | Never isolated | Not measured by itself |
| 4 | Small batches that waited to ride in a vote's packet | Replaced: the leader carries them with its proposal | A third fewer segments | Not measured by itself |
| 5 | Spacing of small writes by TCP's window | Deleted | One run, cause inferred | Not measured by itself |
| 6 | A pace that slows when messages queue | Kept, with a term for relays and a smaller weight | 221 against 222 ms; 412 against 1,102 on a busy machine | Not measured by itself |
| 7 | A square law for the pace, and slower heartbeats, in large networks | Kept. The square now counts relays | 1,352 to 705-1,042 ms among 199 | Not measured by itself |
| 8 | A batch interval that follows distance and the cadence of proposals | Kept, as three cases | Ended HotStuff's p99 of 2 s, with another change | Not measured by itself |
| 9 | Spacing of signature checks | Kept, still with two values | Not isolated | Not measured by itself |

### Loss

| | Mechanism of 0.3.0 | Verdict | Earlier | For 0.4.0 |
|---|---|---|---|---|
| 10 | A copy by UDP of a lossy link | Kept, unchanged | 498 to 175-186 ms at 1% loss | Not measured by itself |
| 11 | That copy's five brakes | Kept, unchanged | Behind a bottleneck 517 ms with them, and 370 with no copy | Not measured by itself |
| 12 | The switch from CUBIC to BBR on a lossy link | Kept. It still reads the kernel's struct by offsets | CUBIC: 276 to 229 ms when clean | Not measured by itself |

### Leaders

| | Mechanism of 0.3.0 | Verdict | Earlier | For 0.4.0 |
|---|---|---|---|---|
| 13 | Suspecting an absent or convicted leader | Kept | About 400 ms for a frozen one | Killed: 195 to 193. Frozen: 568 to 532 (D) |
| 14 | Claims of batches that a leader neglects | Replaced by the deadline's reports, in two grades | None | A censor: 881 to 305. Sixteen: 1,913 to 516, and 866 to 314 (D) |
| 15 | Four tests for a leader that stalls | Replaced by the deadline on a validator's own batches | A gap of about 900 to 450 ms | A leader that proposes nothing: 728 to 540 (D). Without it 958, against 560 |
| 16 | Deposing a leader that dawdles, with doubling patience | Replaced by the deadline's memory of lateness | Missed a leader 200 ms late | That leader's median: 368 to 166 (D). Without it the leader stays |
| 17 | Suspecting a leader that idles while an epoch must end | Replaced: a due block is work under the deadline | One stall in 12,000 seeds | Not measured by itself |
| 18 | Placing the leader by its own word, and ceasing to after a betrayal | Replaced by the schedule's map and a probation | 238 to 179 ms on paper | p99 with no fault: 193 to 193. After a stall: 506 to 508 (S) |
| 19 | An eightfold wait under load, excuses, and time to take over | Kept, inside the deadline. The stretch now ends after a bounded amount of work | A gap of 1,031 to 838 ms, for four fixes | Less slack after a failed leader: 927 without it, against 819 (D). The rest not measured by itself |
| 20 | Attendance: who says that it votes, and does not | Kept, since relayed quorums hide who else voted | 156 ms in one case of four | Not measured by itself |
| 21 | Passing over a withholder as leader | Replaced by one cause of a doubtful standing | 250 ms in one case of three | 680 to 748 (S) |
| 22 | PBFT's roll call of a new leader, and its count of poor views | Deleted. The schedule's ranks remain | 1,000 to 709 ms | The leader's region frozen: 747 to 638. Mute liars: 644 to 719 (S) |
| 23 | Leaving a round whose votes are split | Kept | 640 ms under HotStuff | Not measured by itself. An equivocating PBFT leader now falls to the deadline instead: **308 to 519** (D) |
| 24 | HotStuff's bench | Kept | 1,037 to 581 ms | p99 with 16 killed: 410 to 408 (S) |
| 25 | HotStuff's stride, understudy and substitutes | Replaced by a shuffled order, and going back to a proven leader | Mixed | Mean p99 under liars: 520 to 546. Without going back 877, against 625 (S) |
| 26 | HotStuff's doubts, and its hasty and wary rounds | Kept | 700 to 1,200 ms against liars in turn | Without its roll call and wary rounds 712, against 625, and 380 more at worst (S) |
| 27 | Quarantine of senders that withhold batches | Kept, with its doubling and its rule for large batches | 2,246 to 587 ms | Without it 1,348, against 776 (D) |
| 28 | Three levels of room for proposals, eviction, and an empty proposal to end a jam | Kept. A full follower now says so | Ends a permanent stall | The first honest leader ends a jam, where it took about five ([one-requester.md](one-requester.md)) |

### Admission

| | Mechanism of 0.3.0 | Verdict | Earlier | For 0.4.0 |
|---|---|---|---|---|
| 29 | A window on intake while the network looked crowded | Replaced by a window that only an origin's own backlog narrows | Longest wait 15-20 s to 7 s | p99 in a tenfold burst: 225 to 340 among 10, and 545 to 466 among 5, both within the spread (W). Overload was not run beside 0.3.0 |
| 30 | Refusing by a batch's age, a trickle, and three quarters of a share | Replaced by that window. The three quarters remain | Not isolated | Not measured by itself |
| 31 | Spacing a file's parts by a rate controller | Replaced by that window and fair turns | 399 to 327 ms; the file took 2.5 s, not 1.3 | A file: 657 to 670 ms. The others' p99: 233 to 246 (W) |

## Today's count

A mechanism here is a rule for liveness or speed, with its own state or constants, that could be taken out by itself. That is about the
review's grain, and another reader might differ by a few. Like the review, this leaves out fetching, restarts and reads.

| Family | Mechanisms | Count |
|---|---|---|
| Relays | Circles and relayed quorums; parcels, with second relays and asking again; carried batches; dropping slow and failing relays; sending directly after a quiet spell or a new leader | 5 |
| Pace | The proposal interval; the batch interval; spacing of checks; heartbeats that share packets | 4 |
| Loss | The copy by UDP; its brakes; the switch to BBR | 3 |
| Judging leaders | Absent or convicted; the deadline with its excuses; overdue reports; split votes; quarantine; room for proposals | 6 |
| Standing | Attendance; doubting a quiet, sluggish or withholding peer | 2 |
| Admission | The window; fair turns; refusing and rationing junk | 3 |
| **Engine, transport and gateway** | It was 27 | **23** |
| The schedule | The map and placement; probations | 2 |
| PBFT and the panel | Seating a panel and replacing members; noticing its stall and staying wide; the limit on a ready proposal's age | 3 |
| HotStuff | The bench; going back; doubts | 3 |
| **The protocols** | It was 4 | **8** |

The nine families are what a newcomer has to learn, and they are easier to explain than before: a leader is suspected for three reasons
where there were seven. But to call each family one mechanism would only change the grain. The deadline alone has six rules that D
switches off one by one.

## Size

Lines of Rust. "Without tests" leaves out `tests/`, `examples/`, fixtures and test modules, and "code" also leaves out blank lines and comments.

| | 0.3.0: all | Without tests | Code | Now: all | Without tests | Code |
|---|---|---|---|---|---|---|
| `engine` | 6,082 | 5,746 | 4,586 | 8,869 | 7,983 | 6,206 |
| `transport` | 4,348 | 3,060 | 2,431 | 4,545 | 3,152 | 2,511 |
| **Both** | **10,430** | **8,806** | **7,017** | **13,414** | **11,135** | **8,717** |
| `protocol`, which took in the schedule | 274 | 274 | 148 | 1,005 | 903 | 626 |

The files that are only for relays have 780 lines without tests. Those only for other new features (recovery by decision, block time, the
upgrade and junk) have 314. Without both, the two crates still have 10,041, which is 14% more than before.

| | 0.3.0 | Now |
|---|---|---|
| Fields of `Core` | 31 | 27 |
| Methods of `Core`, with those of `Host` | 124 | 135 |
| `impl` blocks of `Core`, and their lines | 10; 1,538 | 17; 1,764 |
| Methods of `Host` | 15 | 12 |
| Named durations in the engine | 52 | 75, of which 74 are in `tuning.rs` |
| In the transport; in `protocol` | 25; 2 | 27; 14 |

## What was planned, and is not so

- **About a dozen mechanisms, and fewer lines.** Neither, as above.
- **A special rule stays only if it is shown to gain something by itself.** There are such figures for the deadline's rules, the
  quarantine and HotStuff's, and two of the deadline's stay for other reasons than speed. The table shows no new figure for 6 to 12, 20 and 23, and 9 never had one. The copy by UDP was kept although it does harm
  behind a bottleneck.
- **No liar costs more than in 0.3.0.** Seven simulated cases in D are worse. The largest are an equivocating leader (308 to 519 ms),
  16 that withhold from followers (574 to 812) and 16 mute liars (793 to 1,024). A leader that is 200 ms late is replaced within 2 s, which
  a scenario tests.
- **`Core` as parts that talk by values.** The parts own their state, but `Core` is still one object with more methods than before, steered
  by two dirty flags and a tick. The chain and the fetcher are handed the pool and the outbox to change.
- **One flush rule.** It was not built, because the waits that it was to unify were deleted. Only heartbeats wait for a packet.
- **A schedule derived from the chain.** It is each validator's opinion, for the reason that S gives.
- **No policy in the core for one protocol's shape.** The core asks whether the leader is steady in five places, and knows what a panel is.
- **One requester.** The engine has one, but a leader's fetch of overdue batches and the request for a missed parcel go round it. Snapshots,
  history and names keep their own loops in `replica`.
- **One rate limiter.** The engine's three are now one type. The transport has two of its own, on another clock, and the client has one.
  A penalty that grows with each relapse is written separately for relays, for withholders, in the schedule and for the copy by UDP.
- **One table of timers.** Deadlines are still gathered by hand and polled.
- **One file of durations.** That is so for the engine. The transport, the schedule and each protocol keep theirs beside their code.
- **No allocation or spare copy for each inbound frame.** The node no longer copies each frame. But decoding still allocates for a heartbeat, a
  batch or a quorum, choosing the relays allocates twice for each vote sent and each parcel, and a relay copies a parcel to pass it on.
- **One word for one thing.** The [glossary](../../docs/reference/glossary.md) needs thirteen words for what a peer can be held to have done. *Report*, *claim*,
  *checkpoint*, *origin*, *room*, *place* and *hello* each still have two meanings or more, and a batch's origin is also its *source* and its *sender*.
- **The wide-area emulator** still sits in the transport's write path.

The rest is so. The transport does not depend on the engine, no code for older peers is left, and the simulator runs the production
sending policy and has planted bugs in CI. This entry does not vouch for the 100,000 simulated runs or the drills, which came later.

## What tripped the reader

The architecture page was written from the code, by following one transfer. So nobody has yet followed a transfer from that page alone.

| What | Mend |
|---|---|
| `Relay` was both a validator that passes messages on and the node's hook for liars | The hook is `Interposer` |
| A *handover* named a panel, the seals that end a crash epoch, and a snapshot on its way to disk | Only the first. The second is the *exit quorum* |
| Three types were `Schedule`, four were `Outbox` and five were `Held` | One `Schedule`, two `Outbox`es (the engine's and the client's) and one `Held` |
| Three copies of a leaky bucket, and a field that nothing read | `Debt`; deleted |
| About twenty durations lay outside `tuning.rs`, some unnamed and many with no reason | Moved. Where the code gave no reason, the one given is the reader's inference |
| Comments that these changes had made false, such as that pre-prepares are never signed or passed on | Rewritten, with about twenty that did not name their subject |

The changes to the engine left the traces of messages of 46 simulated runs the same, byte for byte. The same comparison did show a
real change to the relays. The tool that looks for repeated lines reported 58 pairs. Those that are not marked as boilerplate are
lists of derives, declarations of subcommands and fields, and test fixtures, and were left.
