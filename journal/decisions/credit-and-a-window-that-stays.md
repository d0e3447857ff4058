# Credit, and a window that stays

## The problem

On 49 machines, a busy member's slow transfers [waited before their validator had even batched them](../measurements/where-the-nights-time-goes.md), beside idle cores.
Three loops fed each other. The windows held the last second's commits, so a stall emptied them. The door said `busy` after 400 ms, which is sooner than they regrew. And the client took `busy` for a smaller network.
The windows also took any delay for a queue. If liars add delay, a smaller window only commits less, which shrinks it further.

The plan was one loop: a budget at each origin, passed on as credit, with a fixed budget at the leader.

## How we judged

`sim/tests/simulated/triggers.rs` runs the real door, engine and client core. Sixteen validators on `wan5.toml` carry 10,000 lines a second, of about 36,000 that their ledgers can execute, and two members send 80%.
A trigger is applied and removed. Apart from narrow lines, all pass under the four protocols, and under `panel` with two further seeds. All figures below are simulated, under `panel`, with one seed. They are the busy members' p99 in ms, which is 195 when calm, or 631 with round trips of 300 ms.
Every column has credit and the new client, so the differences are the windows' alone.

| Trigger, and when the p99 is taken | The old windows | One window, at the origin | Two, with the leader's fixed until a queue stands | **Two, under the new rule** |
|---|---|---|---|---|
| All pause for 3 s: the third second after it | 614 | 556 | 239 | **357** |
| The same with round trips of 300 ms | 2,553 | 946 | 642 | **798** |
| Processors are a fifth as fast for 4 s: the second second after it | 2,791 | 741 | 329 | **329** |
| Seals take 350 ms longer: seconds 5 and 6 of that | 2,025, and rising | 1,096 | 1,096 | **1,096** |
| Three members offer eight times the capacity: seconds 3 and 4; 5 and 6 | 998; 771 | 1,406; 1,861 | 1,107; 1,264 | **1,107; 1,264** |
| Three validators ignore their windows: seconds 3 and 4; 5 and 6 | 1,000; 790 | 2,082; 3,110, and rising | 1,798; 1,475 | **1,216; 850** |

## The choice

**The leader keeps a window, against the plan.** With one window the queue stands in the pipeline, where nobody takes turns. Honest origins see it and yield, and validators that ignore their windows get what they have yielded.
A leader's window moves the queue into the pool, which is fair. A window that opens fully until a queue stands was a little quicker after pauses, but lets each new flood put 10 MiB in front of everybody.
[The patch](credit-and-a-window-that-stays.patch) has the design with one window.

So the two windows stay, but they no longer fight. Neither fades with time, and both shrink only when batches are late *and* the validator's own verifiers, ledger or line have a backlog.
Liars can make batches late, but can cause such a backlog only by real load. A backlog on other machines is invisible, so lateness of over 600 ms counts anyway.

Credit covers only the wait at the door. It is renewed when submissions leave for a batch, so it needs no estimate of the commit time, and the client needs no window of its own.
The door's test for floods stays for clients that ask for no credit, since they learn only from refusals.

Four real validators 300 ms apart, in a debug build at 20,000 transfers a second, were paused for 3 s. Payments that fell due 3 s after the pause had a median of 711 ms, against 614 before it.
Release 0.8.0 needed 19 s to be normal. That is one run, and includes the new client.

## On 49 machines

One calm night had a p99 of 266 ms, with every read served. That build also had the new client and the three stages of execution.

One night with 16 liars served 89% of the writes, at a p99 of 5.3 s that was still rising. That build had credit and the new windows, but not yet the new rules for views and relays.
Both busy members' streams were out of credit nearly all the time, beside idle cores. Their batches took 0.56 s to be ordered, of which 0.24 to 0.28 s passed before the proposal, and they waited 0.08 s at the door.

No metric says which limit held them. By arithmetic, three fixed ones are all close at such times, and leave little for working off the backlog of each change of view:

| Limit | Size | What it allows, against 42,000 transfers a second for each busy member |
|---|---|---|
| The clients' memory, at about 600 bytes for each open transfer | 19 of 24 MiB | About 50,000 a second, at 0.64 s |
| An origin's unproposed batches: three quarters of its share and its lease | About 3 MB | About 50,000 a second, at 0.28 s |
| The leader's window, for all members together | 10 MiB | The whole night, until proposals take 0.5 s to commit |

So the next step is to give the clients' memory a part of what the cap has to spare, and to count which limit closes the door.
The two validators also said `busy` 187 and 54 times a second. That fits a few batches which lost their room at a change of view while they were being checked. Those now go back to the door, though we have not confirmed that they were the cause.

In one night in which 16 were killed and restarted, the p99 was 2.1 s. [Room for a backlog](room-for-a-backlog.md) goes on from these nights.

## What failed

- **A window from each batch's own rate, which shrank once a batch admitted after the first late one was late too.** That ignores stalls neatly. But under a flood the wait grew as fast as time passed, so the proof took 6 s, and the window had overshot threefold.
- **A backlog that meant only busy verifiers or late timers.** The ledger was the limit, so the flood went unseen and waits reached 2.8 s. Work is now timed at each stage.
- **Ten validators of a quarter of a core** were our first test network. Each busy origin was limited by its own sending, so no design could work off a pause within 3 s. Recovery needs over twice the load as capacity, *at each origin*.

## Faults that the harness found

- After a narrow line had widened, the leader dealt half of its peak, and the peak was mostly what it dealt. Its share now doubles while the line is clear. Commits in the first two seconds rose from 27,600 to 54,200.
  Letting all shares grow so made the longest wait at a dip worse, 13.1 s against 11.9.
- A dealt batch that the leader had missed waited for a later commit, a sweep of 250 ms, and a round trip for its id. It is now sent whole once the leader has proposed much later ones.

- A line counts as full for ten seconds after its last backlog, and light members' batches stayed 0.1 s apart for all that time. That spacing now ends after two.
- After a pause of all machines, `raft`'s leader resigned before it had read its followers' answers. With round trips of 300 ms, nothing was committed for two further seconds. Its stall timer now leaves out the time in which it did not run.

## Narrow lines are still open

When all uplinks dip to 8 Mbit/s, only the leader that carries the batches finds its line full. The others see it late and replace it. Its successor sends the whole backlog at once, and the same follows, so almost nothing is committed for 3 s.
Whether waits are normal 3 s after the dip is then a matter of chance under `panel`, `pbft` and `raft`. Most runs miss it, often narrowly. `hotstuff` passed.

We tried stopping intake and dealing at the first sample with unsent bytes, before the line counts as full. Credit makes such a pause free for clients.

| | Without | With |
|---|---|---|
| Longest wait when load first fills lines of 2 Mbit/s; changes of view | 3.2 s; 1 | 2.0 s; 4 |
| Longest wait at a dip from 100 to 1 Mbit/s | 11.9 s | 11.4 s |
| Runs of the dip to 8 Mbit/s that recovered in time, of six | 0 | 3 |

It ends none of the known issues, and it pauses wide lines at every burst, which we had no time to weigh. So it is left out. [The patch](credit-and-a-pause-for-a-clogged-line.patch) ran with `HOLD=60`.
The cure is probably that a leader says in its heartbeat that its line is full, and is excused for a bounded time.

## What it costs

- An overload's first seconds queue longer, since a queue must stand for 240 ms and be seen on this machine: 1.26 s against 0.77 above.
- A window remembers its best second for as long as no queue stands. After the machines have become slower, the first burst queues for longer than a second.
- If only the leader or a weak quorum is overloaded, batches queue for 0.7 s before windows shrink.
- A leader that delays an origin's batches by more than that can still narrow its window, down to the spare room. The deadline replaces such a leader.
