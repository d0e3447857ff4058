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
