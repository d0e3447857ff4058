# Origins that deal

**Result.** In the simulator, 49 validators now commit 100,000 tagged transfers a second, 80% of them from two origins, with a p99 of
186 ms. Before, they committed 82,000 with a p99 of 580. A step to 150,000 gives 217 ms. **Missed:** plain transfers stop at about 226,000
a second, against a target of 250,000. None of this has run on separate machines yet.

## The problem

An origin could spread only a fiftieth of the network's load, so a busy one sent nearly all its batches to the leader. Two shares of the
buffer cap then limit it, each of about 0.9 MB: what a link may have unacknowledged, and what an origin may have unproposed. An origin
of 8 MB/s that is 100 to 150 ms from the leader needs more than either.

## The roofline

A submission of 200 bytes packs to about 146. A piece holds 1,195 of its 1,400 bytes as data, and parity adds a little over a quarter.
So the load is about 16,000 full datagrams, or 190 Mbit, a second for each validator. These figures are computed, and leave out votes.

| Role | Datagrams in | Out | Cores, at 30 to 70 µs each |
|---|---|---|---|
| A follower that is no relay | 16,000 | 0 | 0.5 to 1.1 |
| A relay | 16,000 | 14,000 | 0.9 to 2.1 |
| A relay that deals for one busy origin | 16,000 | 18,000 | 1.0 to 2.4 |
| A busy origin | 10,000 | 15,000 | 0.8 to 1.8 |
| The leader | 12,500, and up to 7,000 small batches | 3,500 | 0.7 to 1.6 |

So the line has room, and so do eight cores, but one thread does not. Much of a datagram's cost falls on the test machines' tunnels, and
it is not known how much. That gave the order of work: lift the caps, relieve the consensus thread, and then send fewer bytes.

## The design

| Question | Choice, and why |
|---|---|
| Whose plan? | Each author's own. The leader's would have stopped every origin at a change of leader, and `hotstuff` has none. |
| Which batches are dealt? | Those of 16 KiB or more. That replaces five constants about the load. A smaller batch needs over 40% of parity by itself. |
| How much room has an origin? | Its share, and as many bytes as it had among the last 8 MiB committed. All validators work that out alike. |
| Who may get relays blamed? | The leader and the busy origins. Otherwise any liar could have honest relays benched at any time. |
| Should the leader wait to hear that others hold a batch? | No. That adds up to an ocean's crossing to every payment. An origin that deals to the leader alone delays a few proposals, and then has its batches carried. |
| Less parity? | No. One slow dealer and one slow relay take a fifth of the pieces, which is about what parity covers. |

## What each change gained

The simulated runs are `load --cores 8 --mbit 5000 --tagged --busy 3,4`, with the origins in Frankfurt and San Francisco. Each is one
seed and a few virtual seconds, since one such second takes half a minute. The simulator charges 20 µs for a full datagram at each end,
all of it to the consensus thread, loses no packet here, and has only 12 payers' keys.

| Change | Gain by itself |
|---|---|
| Dealing, with borrowed room. The two were not timed apart. | 81,400 committed at p50 / p99 of 299 / 581 ms, to 99,300 at 179 / 208 |
| Proposals slow with the root of the load, not in proportion | 179 / 208 to 162 / 185. On four full cores a slower pace [was better](heavy-loads.md), so this needs checking on real machines. |
| Decoding evaluates its polynomial only at the pieces' points | That step was 8% of the consensus thread, in a profile of 13 real validators |
| The consensus thread reads ids without decoding submissions | Decoding was about 7% of the samples in such a profile |
| A thread of its own sends runs of heavy datagrams | It took 3 to 7% of the two threads' time on loopback, where the kernel never splits a run. It should take more behind a tunnel, which is not measured. |
| Known keys stay out of dealt batches | About 160 to 142 bytes for a tagged transfer, and 111 to 94 for a plain one. That is a model's estimate, below. |

| Other cases | Committed a second | p50 / p99 |
|---|---|---|
| A step from 30,000 to 150,000 in 3 s | 151,000 | 191 / 216 |
| `global7.toml`, with the origins in Tokyo and São Paulo | 99,500 | 320 / 337 |
| The leader killed, just after 150,000 | 104,500 of 100,000, with the backlog | 364 / 593 in that second |
| 16 relays pass nothing on: the first three seconds | 75,000; 100,000; 100,000 | Up to 439 / 677 |
| The same, in the fourth, once they are benched | 120,000 | 230 / 525 |
| 250,000 plain transfers | 226,000 | 508 / 580 |

At 250,000 the simulator's costs come to over 90% of the consensus thread for datagrams alone, 90% of its single intake thread and 80% of
its ledger's. With 12 µs for a datagram instead of 20 (`--byte-ns 6 --packet-us 4`), a later build carried 250,000 at 201 / 285 ms.
That cost is a guess, so it only points to the consensus thread as the limit. The next step is to receive, check and pass on pieces on a thread of their own.

Thirteen real validators that shared four busy cores settled 108,000 submissions of the night with no wrong answer and no fetch. Their
waits say nothing, since the cores were full.

## Keys

Synthetic batches of 300 submissions, with Zipf payers, gave these bytes for each tagged transfer of 197.

| Keys at the origin | zstd at level 1 | A larger hash table | Level 3 | All keys as a dictionary |
|---|---|---|---|---|
| 1,000 | 160 | 160 | 160 | 142 |
| 20 | 140 | 140 | 140 | 138 |

So a member with few keys gains nothing from more than zstd. A dictionary nearly tripled the time to compress, and needs both ends to agree
exactly. One sent with the plan would need repair after a dropped frame, and one drawn from the chain fails those who have restarted.
Instead the parcels themselves tell each key once a second, and the batch's id shows whether a receiver has the right ones.

## What failed

- **Honest origins were taken for withholders.** With 16 dead relays, the rate fell to 54,000 with a p99 of 1,500 ms. Now a busy origin is
  excused for up to 3 s while relays are blamed, and the fetcher waits for its pieces. The two were not timed apart. A busy liar with
  accomplices can use that excuse for a hundredth of the time.
- **Empty frames were served.** Only a parcel's mender keeps its pieces. A validator that had no piece asked by a newer plan, which
  named another mender.
