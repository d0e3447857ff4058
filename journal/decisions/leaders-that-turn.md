# Leaders that look healthy until their turn

**Problem.** `full/hotstuff-liars-scheming` had a steady p99 of 1.5 to 1.9 s, against 1 s. Liars that answer pings late make a
round's timeout about 490 ms, so each that then failed as a leader cost about 720 ms. Only the round right after a failed
one had a short wait, and one good round between two liars was enough to restore the long one.

## Options

Virtual time, 49 validators, every third a liar, the first 12 s of the attack. Each figure is the p99 in ms of one seed, from 1 up.

| | `shy+late` | `slow+late+rejoin` | `scheme` |
|---|---|---|---|
| Before | 748, 769 | 1,175, 772 | 555, 532, 675 |
| A. A short wait for a leader that sends nothing, whenever a vote can be spared | 474, 467 | 477, 473 | 529, 512, 496 |
| B. The same, but only for 10 s after a failed round | 547, 514 | 986, 951 | not run |
| C. After a failure, a leader from those benched as remote | 836, 943 | 1,108, 1,080 | not run |
| A and C | 623, 606 | 501, 511 | not run |
| A, also for a leader that has proposed but earned no vote | not run | not run | 529, 502, 737 |

A was chosen. It needs no memory, so a new epoch cannot make it forget, and it covers an attack's first round too.
C rested on the guess that liars shun the bench, and lost every pair. Keeping the lead with a proven leader was ruled out on
paper: a new epoch resets that too, and a slow liar would keep the lead.

| | No fault | Every third frozen | `tardy+withhold-from-followers+rejoin` |
|---|---|---|---|
| Before | 299 | 444 | 686, 700, 714, 715 |
| A | 292 | 440 | 775, 714, 783, 717 |

The last mix got a little worse, and was not traced. Its leaders do propose, so A does not apply to their failures. On one processor, `small/hotstuff-overload` lost 14 rounds before and 8 with A,
with a p99 of 5,174 and 880 ms. Those are single runs on a machine busy with other work, and show no more than that A did not break it.

**What A broke.** The scenario `a_lost_proposal_is_sent_again` failed, since the short wait ended before the leader repeated
itself or was nudged. So a validator now nudges 20 ms before the end, and the leader answers once with its proposal. That
saves the turn only where the round trip to the leader is shorter. Elsewhere the next leader takes over in about the same time.

## An honest origin in quarantine

**Problem.** `full/hotstuff-silence` once had a steady p99 of 1,048 ms. One run with A, seed 138927820, logged every accusation.
Its steady p99 was 739 ms, and it showed two causes.

| Seen | Cause | Mend |
|---|---|---|
| 2 to 3 s after each thaw, the thawed accused all 33 others. Sixteen such and one more make a quarantine | Their new links had settled, and they were 10 to 190 blocks behind, committing what was proposed while they were frozen | A link must have settled when the batch was proposed |
| 29 validators accused two live origins at one moment, for one batch each | Both had been frozen earlier, and only their neighbours held the batches | An origin that was silent in the last 12 s is excused for one commit. A proposal that is stuck still accuses at once |

How the neighbours came to hold those batches is inferred from the code, and was not logged. A thawed origin repeats batches
that have committed. Validators that had fetched one drop the repeat as its overdue copy (`copy_due` in `pool.rs`), and the rest queue it.

**A wrong guess** was that a thawed validator reads old frames from links that never broke. The links do break.

**Cost.** A withholder that falls silent now and then gets one free fetch in 12 s. A lying leader that backdates its proposals extends a new link's grace from 2 s to 6 s at most.

## All changes together

At first every origin was excused for one commit, silent or not. That let withholders stay out of quarantine for longer.

| p99 in ms | Every origin excused | Only one that was silent (chosen) |
|---|---|---|
| `tardy+withhold-from-followers+rejoin` | 936, 796, 1,002, 686 | 790, 770, 771, 677 |
| `shy+late`; `slow+late+rejoin`; `scheme` | 461; 477; 539 | 461, 474; not run; not run |
| No fault; every third frozen | 295; 437 | not run |

**`full/hotstuff-liars-scheming` still failed**, in one run with every origin excused (seed 820280063). Its steady p99 was 1,290 ms, against 1,517
before. The longest gap between commits fell from 771 to 322 ms, and 11 rounds were lost, not 4. The liars draw their moves from the clock, so the two runs
met different ones. The slow transfers, of up to 2,586 ms, fell in seconds 5 to 11, while the chain made 9 to 18 blocks a second. The liars then played the two mixes below.
Virtual time does not show those waits, so the cause is open. It has a lighter load, and leaves out the waits of clients that meet a liar.

| p99 in ms | Before | Chosen |
|---|---|---|
| `tardy+junk+late+censor-all` | 1,919, 995 | 598, 568 |
| `rejoin+echo+beg+censor-all` | 576, 549 | 572, 587 |

**`full/hotstuff-silence`** ran twice on the chosen code, with seed 138927820.

| Run | Steady p99, ms | Longest wait, ms | Rounds lost | Longest pause of a thread, ms |
|---|---|---|---|---|
| First, which failed | 14,339 | 16,434 | 6 | 224 |
| Second, with the processors watched | 716 | 4,287 | 5 | 65 |

The first run fell behind whenever all 49 were running, and waits were 900 ms even before the first freeze. That looks like a starved machine, but other work on it
was not recorded. In the second there was none, and the validators still left only 2 to 12% of the processors idle after a thaw. The early nudges and their answers
add work in slow rounds, and have not been ruled out as a cause.
