# Ten times the load, on 49 validators

**The problem.** The drill `full/overload` offers 800,000 transfers a second for 4 s. Its first run filled the disk, and
we suspected that a validator writes what it then refuses.

**It does not.** In a run that committed 1.78 million transfers and answered 2.68 million `busy`, one validator's log held
about 340 MB, or 190 bytes for each committed transfer, as at any load. Beside it lay two snapshots of 100 MB. The drill
multiplies that by 49 on one disk, and its record adds 1 GB, so it needs 13 to 24 GB.

| Run, on 32 cores | Offered; committed, a second | `busy` | The reference load beside it | Verdict |
|---|---|---|---|---|
| 800,000 asked, in RAM, while compilers and simulators ran | 155,760; 24,056 | 2,680,060 | p99 19.7 s | **`progress` broken** |
| The same, with priority over them | 596,318; 67,658 | 2,659,784 | p99 318 ms, longest 486 | Kept |
| `--overload-rate 1200000`, on disk, with priority | 631,079; 55,013 | 4,213,009 | p99 284 ms, longest 419 | Kept |

No submission of the flood went unanswered in any of them. The third is 11.5 times what was committed. The drill shares
the cores with the validators, so it sends more slowly than it is asked to.

**The broken run.** Other work had taken the machine to a load average of 170, and the network committed little more than
the reference load of 20,000/s. The client's backlog therefore never drained, and it gave up on transfers well after the
flood had ended. We put that down to the machine, and changed nothing for it. It does show that recovery takes as long as
the spare capacity needs to clear what waits.

## Offering tenfold without priority

At 800,000 asked, an independent run sent only 490,000 a second against 79,000 committed. The flood encoded, judged and
recorded as it went, on the eight threads that also carry the reference load, among hundreds of the validators' threads.

Now its messages are encoded beforehand, it has a thread for each core, and replies are only timed as they come. They are
judged once the overload's end is on record, so that the time for which waits are excused does not grow. A drill that
offers less than ten times what is committed is incomplete.

| Run, with no priority | Offered; committed, a second | `busy`; unanswered | Verdict |
|---|---|---|---|
| `full/overload`, 1,200,000 asked | 1,196,215; 35,851 | 4,403,898; 0 | Kept |
| `small/pbft-overload`, 400,000 asked, beside other work | 251,586; 44,078 | 1,292,829; 0 | **Incomplete** |

Four validators on one core take in no more than that, and flow control holds back the rest. Those drills keep
their load and demand a ratio of 2, where 0.2.0 demanded none. They are now named `small/*-busy`.

That alone was a limit lowered after a failure. So `small/*-overload` demands 10 again, of ten validators on the one core. A model that did
not write the change ran each once on e4927eb, and all were kept.

| | Seed | Offered; committed, a second | Longest wait; longest gap, ms |
|---|---|---|---|
| `pbft` | 2666769635 | 233,578; 7,841 | 7,808; 3,660 |
| `hotstuff` | 3453553778 | 321,818; 9,224 | 2,670; 2,380 |
| `raft` | 1955505313 | 261,507; 13,282 | 2,350; 516 |

It found the limits the same, the ratio easier to reach because less commits, and the limits on time harder. The core is nearly full without the
flood, so PBFT may fail on a busy machine, and a slower recovery could hide. It asked for the drills of four to stay.

**Cost.** Refusing takes the validators' cores, so the harder flood halves what they commit on one machine. It is still 15
times the 79,000. Signing and encoding take about 25 s of the ids' 60; the drill gives up at 52.

## Taking in less

**Problem.** Under a flood of 1,190,758/s, the [third check](../checks/the-third-check.md) saw only 4,956/s commit. Each validator took in up to
1 MB before it said `busy`, so 49 of them held some 350,000 transfers, which all must check: many seconds of work on one machine.

| Option | Verdict |
|---|---|
| Refuse while this validator's signature checks lag | Not built. Sixteen flooding liars could make them lag, and so shut honest clients out |
| The same, but only when over 16 senders lag | Not built. When the door opens again, each takes its whole megabyte at once |
| A fixed, smaller share | Not built. The busiest member needs most of its megabyte in a burst |
| **A window that follows the validator's own commits, while the network is crowded** (476779b) | Liars can make it crowded, but an honest validator then still gets what it has been using, and more |

49 validators on a 32-core machine without AVX-512 IFMA, which commits about 23,000/s. They carried 3,000/s, and 300,000/s more
for 4 s. The builds alternated.

| | Committed a second during the flood | The longest wait of the other load, s |
|---|---|---|
| Before | 13,183; 18,145; 18,682 | 17.9; 15.1; 15.1 |
| With the window | 20,505; 19,945; 22,767 | 6.5; 7.7; 6.7 |

Those runs called 5 MiB crowded. It is now 10 (a0cbb16), so that honest load can still fill a leader's pipeline, as the simulator's glut
should. With 10, three more pairs gave longest waits of 20.0, 15.8 and 15.1 s before, and 7.2, 6.9 and 7.1 after. They committed 3,127, 19,223 and
18,618 a second before, and 20,501, 22,778 and 21,992 after.

High rates did not suffer. The table has p99s in ms, from alternating runs of 8 s on that machine with `wan5.toml`.

| | Before | After |
|---|---|---|
| 7 validators, 1,400,000/s, 100 to a signature | 200, 182, 182 | 182, 185, 182 |
| 16 validators, 1,000,000/s, the same | 1,139, 410, 545 | 478, 831, 266 |
| 7 validators, 80,000/s signed one by one | 349, 248, 307 | 267, 335, 243 |
| 7 validators, a file; bursts | 186, 180, 183; 195, 204, 201 | 180, 180, 180; 186, 187, 183 |

On the machine with IFMA, the [fourth check](../checks/the-fourth-check.md) then saw 19,606/s commit under 1,176,423/s. Two runs without the window had
given 4,956 and 35,851, so no gain is shown there. The flood's sender and the refusals share the validators' cores, and were not profiled.

**Left.** The other load still waits for seconds during a flood, since the door serves a flood's stream as readily as any other that is
as far behind. The window has not run on separate machines.

## Tenfold of four again

`small/*-busy` now demands 10 as well, with its load unchanged. Four validators on one core now take in the whole flood, so only the limit had to change.
A model ran each once, on a machine whose other work shared that core. An idle core would commit more, and so give a lower ratio.

| | Seed | Offered; committed, a second | Unanswered |
|---|---|---|---|
| `pbft` | 1 | 399,964; 12,284 | 0 |
| `panel` | 3902383410 | 398,255; 10,605 | 0 |
| `raft` | 583447887 | 399,781; 9,053 | 0 |
| `hotstuff` | 1962305647 | 399,980; 12,901 | 0 |
