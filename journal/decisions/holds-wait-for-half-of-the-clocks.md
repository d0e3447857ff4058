# Holds wait for half of the clocks

**Problem.** While some validators are down, wrong clocks can be most of those that run. [Three cases](../bugs/a-fast-minority-and-one-fast-payer.md#what-remains) broke promise S3: a late accept, a hold that was placed
while a fast minority dated the blocks, and a restart after such a leap. The validators hear the same whichever side is right, so something must wait.

**Options.**

| Option | Result |
|---|---|
| All submissions wait until half of all clocks agree | It was built once, and undone. Among 49, it stops every payment with 16 silent and 9 wrong clocks, or with 25 under `raft` and one wrong clock. |
| A second time in each header, by which alone deadlines are judged | It would also end the wait of payments near a deadline. But it changes promise S2, and older clients would call open deals expired. |
| **Only what sets or meets a deadline waits** | It changes no signed bytes, and plain payments go on as before. |

**Decision.** Each validator keeps two bounds: half of all members' clocks have shown at least the one, and half at most the other. While fewer than half are wrong or lie, each half holds a right clock, so the true time lies between them.
An accept or a join needs a block within 10 s of the later bound. A new hold or a join needs a median within 10 s of the earlier one. A validator also saves the time from which it counts the open deadlines, if the newest block may be a leap past that.

The gateway refuses such a submission as `busy`, one by one. A batch that holds one all the same leaves the pool, so nobody proposes, reports or owes it. That one step spares the leader's deadline, the backstop and the reports any rule of their own.

**What the first design missed.** A vote that is refused stops every payment behind its proposal. So validators must seldom disagree.

- It had one limit of 10 s. A proposal may be 4 s old at its vote, so a leader at the limit would be refused. The door now asks for 5 s, the leader for 6, and the voter for 10.
- It let each validator act on all that it had heard since its start. One that had restarted would then refuse what the others propose. Doors and leaders now forget their bounds whenever a link comes up, and only votes use the longer memory.
  Forgetting once was too little: they learnt the old bounds again from samples that the newcomer never had. So they go by the present clocks alone for 10 s.
- A leader of release 0.8.0 passes over nothing, and its peers would depose every leader that does. So until version 5 is active, a leader with an older wire version is not refused. A liar can pose as one until then.
- While block time is held to an earlier time, only a payer ends that. An accept that was refused for the earlier time would never be heard. So one whose id agrees with the median passes, and moves its own block there.

The saved time is in the checkpoint that each vote writes anyway, so it is on disk before the block that needs it. It is written as numbers that no member has, which release 0.8.0 passes over. A new kind of record would have barred the way back.

**Cost.** Promise 4 no longer covers holds, accepts and joins while fewer than half of all members run with right clocks. A hold can expire during that wait. Among 49, nothing new waits while 25 clocks are right.
Liars that show different clocks to different validators can cost a change of view in that state. While the clocks agree, no batch is looked at.

## What no design can do

Say that the newest block is dated *B*, and the true time is *T*, which is earlier. Every later block is dated *B* or later. A hold that is placed now with a deadline between *T* and *B* can be accepted in no block without breaking promise S2.
A later deadline is passed as soon as block time has crept there, and block time cannot stand, since ids expire and epochs end by it. So while S2 judges deadlines by the time of blocks, such a hold runs by block time.
Refusing all holds until the clocks have caught up would avoid that, but would break promise O9 for twice as long as the clocks were fast.

The avoidable part is fixed: no hold is placed while only a minority speaks for the time, and the commands and the adapter count a deadline from the newest block if that is ahead of their clock.

**Checked by a model that did not write it.** The argument is sound, as a conflict between promises: S2, O9 and a deadline by the true time cannot all hold. Refusing only the holds that would be cut short does not escape it, since
those refusals outlast the wrong clocks too. The case is one of the assumptions that the design of version 5 began with. The commands and the adapter do count from the newest block that they know. The libraries take the deadline that a program gives them, and only Rust's has `network_time` to count it from.
The rules themselves had [two holes](../checks/clocks-and-catching-up.md), which are closed.

## Tests
The simulator's `deadlines.rs` and `clock_waits.rs`, and `an_accept_is_busy_while_most_running_clocks_are_slow` on real processes.
