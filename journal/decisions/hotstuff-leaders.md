# HotStuff's bench travels in the proposals

**Problem.** Every faulty leader's turn costs a timeout of about 400 ms on the reference network, and plain rotation pays
it 16 times in 49 rounds. Validators must agree on whom to skip although they have seen different amounts certified.

**Options.**

1. Each validator skips whom it finds silent. That needs no agreement, but misses a liar that chats and never proposes.
2. Reputation from certified proposals at a fixed lag. Validators with different anchors then disagree on the leader.
3. Each leader names its successor. Liars would name each other for ever.
4. A bench in each proposal's memo, derived from the parent's memo and the rounds that failed in between.

The first three were ruled out on paper. With the fourth, the leader depends only on the proposal being extended.

**The order.** In a model of the network's delays alone, p99 was 299 ms with leaders in order of their numbers, 312 ms
with a stride of 18, 319 ms in one random order, and 335 to 346 ms with strides of 19, 20, 29 and 30. The first is lucky in
how `wan5.toml` deals out regions, and lets 16 neighbours that censor lead in a row. So the stride is three eighths of
the size, and remote leaders bench themselves to win the time back.

**Two corrections**, measured in virtual time (`examples/wan.rs` in `crates/testing/sim`; 49 validators, one run each):

- The bench was first filled by whichever validators were not central and led first. Only New York counts as central, so
  Chicago took seats that San Francisco should have had. Volunteers now state their round trip, and the furthest stay.
- A stride of 18 visits multiples of three in runs. With every third validator mute, three timeouts came in a row. A round
  after a failure now goes to a leader that has just succeeded.

| p99, and longest gap between commits, in ms | Before | After |
|---|---|---|
| No fault | 318, 96 | 292, 91 |
| Every third killed, from 5 s later | 402, 144 | 418, 219 |
| Every third mute, the first 20 s | 1,440, 1,412 | 861, 915 |
| The first 16 mute, the first 20 s | 678, 588 | 1,077, 1,105 |
| Every third equivocates, the first 20 s | 1,668, 1,606 | 938, 946 |
| Every third proposes 200 ms late | 677, 297 | 632, 291 |
| The first 16 propose no batches | 350, 208 | 355, 221 |

One placement got worse. A leader that has just succeeded may have just turned liar, and the stride was already ideal
for 16 in a row.

**Cost.** Up to 133 bytes a proposal. The bench starts empty in each epoch. A slow leader that stays inside the timeout is
never benched. On paper, a liar can also trip its successor, by getting a quorum for data that the successor must then
fetch; the leader after that has had the time, so the chain goes on. That attack has not been measured.

## Many dead leaders at once

**Problem.** The drill froze every third of 49 processes at 20,000 transfers/s, and saw waits of 2.3 to 3.9 s for 8 s.
Each of the 16 cost a failed round of its own, although every engine had known them dead since 0.4 s.

**Options.** The first two were ruled out on paper.

1. A proposer benches all whom it finds dead. Unchecked, it lets a liar pick a liar to follow it. Checked against each
   voter's own opinion, one differing opinion sinks the round when all 33 votes are needed.
2. Bench whom 17 successive proposers name. The dead have had most of their turns by then.
3. Each timeout signs the set of those that its signer finds unfit, and the next proposal benches whom 17 of its 33
   timeouts name. Voters check that from the note alone, and 16 liars bench nobody. The set takes the place of the lock's
   id in the statement, which nothing read, so a timeout is no longer than before.
4. A timeout gives up a whole run of rounds with unfit leaders.

The third needs a live leader to write the bench, and the fourth reaches one in a single exchange, so both are in. Only
the first round after a quorum starts a run, and a validator that joins others' timeouts adds none. Otherwise validators
with different opinions could pass over every leader between them.

Virtual time, 49 validators, 10 s, one run each. "In turn" is the 16 that would lead one after another (`stride`).

| p99, and longest gap between commits, in ms | Before | After |
|---|---|---|
| Every third frozen | 514, 372 | 480, 373 |
| 16 in turn frozen | 1,037, 994 | 581, 539 |
| 16 in turn frozen, from 5 s later | 405, 144 | 406, 144 |
| A switch from `pbft`, every third frozen | 588, 490 | 560, 490 |
| A switch from `pbft`, 16 in turn frozen | 1,490, 1,368 | 566, 499 |
| The first 16 mute, the first 20 s | 719, 611 | 719, 611 |
| Every third mute | 998, 938 | 998, 938 |
| 16 in turn mute | 4,512, 4,519 | 4,512, 4,519 |

**A wrong guess.** Failed rounds were not the main cause of the drill's waits. Virtual time never showed those waits,
and on processes this change alone saved the rounds but not the time. The chain was also held to about 14,000 transfers/s
by the limit of 512 batches a proposal. These are single runs of `full/hotstuff-silence`, seed 2258566067, on a shared
32-core machine. The last also has other changes, among them a stricter `/readyz`, which delays the second freeze.

| | Rounds lost | Steady p99, ms | Longest wait, ms |
|---|---|---|---|
| Before | 30 | 1,719 | 8,533 |
| With this change | 5 | 2,253 | 8,090 |
| With fewer batches and a limit of 1,024 too | 2 | 540 | 4,829 |

Some transfers still wait 2 to 5 s in the first 5 s of a freeze, although no gap between commits exceeds 677 ms. The cause
has not been traced.

**Mute liars** keep in touch, so nobody found them unfit, and each cost a full timeout.
[doubting-leaders.md](doubting-leaders.md) takes that up, and [leaders-that-turn.md](leaders-that-turn.md) those that do all but propose.
