# A backlog stays together, and a new load gets a head start

## The problem

The worst calm night [on 49 machines](../measurements/the-night-with-credit-and-stages.md) had a median of 2.5 s beside idle cores. We took it for a queue on the lines that the windows were too slow to see.
The rates of the single validators showed something else as well. Only two should have been busy, but over 30 had been at the limit of their pool, five of them for half of the time.
The two busy clients had sent 175,000 copies for being passed over, and 52,000 for silence. So their load had gone round the network. By reading, three things feed each other:

1. Origins take turns, so a validator with a backlog always loses to a single copy at an idle rival. The client moves, and takes its backlog along.
2. Each stand-in starts with a small window. A trace in the simulator showed 35 KB, which doubled once a round. The backlog grows meanwhile, so the client moves again.
3. Four busy origins take all the leases for a minute. Every later stand-in is held at its share of the pool.

## The choice

| Change | By itself |
|---|---|
| A stand-in has a term of 4 or 8 s, while it serves half of the best recent rate | In the dispatcher's model, a load that no validator can carry uses at most four validators in 20 s, against five. The model has no cold starts and no lost batches, so it shows little. |
| An origin gets further leases only while more are left | Ten origins get a lease within a minute, against four. This is a count, and was not timed. |
| A head start for the window | See below. It replaces the room that was kept for the stand-in of a silent or slow origin. |

These are the busy members' p99 in ms, in the first seconds of a load that begins at once in a running network. They are simulated, with one run each, and are of the head start's first form.

| Network | Before | With a head start |
|---|---|---|
| 16 validators, about the night's bytes | 794, 1,005, 469 | 341, 198, 195 |
| The same with a window that triples each round, in place of a head start | | 674, 718, 1,461 |
| 19 rough machines, a third of those bytes, six schemers: seed 0 | 823, 1,540, 1,519, 1,420 | 815, 1,072, 332, 252 |
| Seed 1 | 867, 1,476, 1,432, 298 | 914, 935, 238, 225 |
| Seed 2 | 760, 1,155, 816, 981 | 314, 196, 193, 651 |

**The larger leases and the clients' 120 MiB stay.** Six runs on real machines showed no difference between small and large leases, and the nights that had large ones scattered for the reasons above.
With small leases a busy member can have about 3 MB unproposed, which is 0.3 s of its load, and among liars a proposal took 0.23 to 0.28 s. The lease is only a ceiling, and the window is what must keep a backlog off the lines.

## What failed

- **A sign from the rival that the network is congested.** The client stayed if it saw that. In a simulated night among schemers, the one move that mattered came by another rule, and the waits were no shorter. A lying rival could also use the sign.
- **A head start that counted only dealt batches as a rush.** Small batches go to the leader alone, so 16 flooded origins each took one, and committed 55% of their capacity. Only large batches now earn a head start, and proposed ones count towards a rush.

## Full lines are still open

With lines that are 55% full on average and 84% at the busiest, an overload makes commits swing and stop. An origin's window holds a second of its load, and lets all that onto the lines at once.
[This patch](a-backlog-stays-together-tight-window.patch) keeps the window to one and a half commit times, times it without the lines' queues, and cuts it at the first late commit if frames have queued for 40 ms.
The figures are of 19 rough simulated machines at a seventh of the night's bytes, for 7 s. They are single runs of a form with switches.

| Trouble | Today | With the patch |
|---|---|---|
| Nearly three times the load, two seeds: the share of the calm load that is committed | 88% and 74%, with 1 and 2 changes of view | 124% and 116%, with none |
| The same: bytes for each line, over the calm ones | 1.28 and 1.71 | 1.02 and 1.15 |
| The same: light members' worst p99, in s | 3.0 and 3.3 | 0.9 and 1.1 |
| The busy clients pause for 0.6 s: their worst p99; seconds until it is under 500 ms | 1.1 s; 3 | 1.4 s; 5 |
| Lines are halved for 4 s: the share committed | 82% | 71% |
| Six schemers: the busy members' worst p99 | 725 ms | 725 ms |

So it ends the collapse under overload, and drains more slowly after a hiccup. It also fails `control_the_network_carries_its_capacity_before_the_rush`, which we did not trace, so it is left out. A window of one commit time committed only 112%.
The leader's window stays in either case, for [the reason found before](credit-and-a-window-that-stays.md#the-choice).

When all uplinks dip to a third of the need, a trace shows why commits stop. The leader paces itself by its own line, but its relays' lines carry over twice as much. Pieces wait there for 0.5 s and are dropped, and a full line makes up for few.
None of these ended the stop: a message by which a validator says that its line queues, with an excuse for such a leader; no proposals or batches while the oldest is late; spare room that is cut and regrows slowly; keeping the relays on a narrow line.
The message and the excuse did bring light members' p99 in the fourth second afterwards from 1,370 ms to 369, with one seed. Pacing a leader by its relays' lines is untried.

## What it costs

- A lying stand-in that serves half of the load can keep a backlog for up to 8 s. What it leaves out goes to a rival sooner.
- Up to four origins can each put 2 MiB into a network that has never carried so much. Others pass that in the leader's pool, but not on the lines.
- Five liars that send much can deny everybody a head start. A window then doubles once a round, as before.
- A stand-in still has only its share of the pool until its first commit.
