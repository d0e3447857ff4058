# Power cuts and an hour of load, on version 0.3

## The drill on 49 machines

`kill -9` loses no unsynced write, and one machine has one clock. So the drill recorded 20,000 transfers/s on 49 machines of four
cores while they failed. The build was ea00012, with or without the change of 6d335cd. An author ran it, once.

The faults were a power cut on all machines at once, two partitions, 2% packet loss, clocks 90 s off, and a machine replaced by an empty one.

| | |
|---|---|
| Verdict | Every line that `record` can check was kept |
| Transfers; receipts | 2,802,827; as many |
| Longest wait, outage included | 9.4 s, after a partition of 5 s |
| View changes | 14 |
| The replaced machine voted again | About 30 s after it started |
| Most buffered; most resident | 46 MB; 407 MB |

The record was lost with the machine that held it, so these figures are from notes, and nobody else has checked it. The same goes for
the timings of that day, which is why the manual's plots are still those of 0.2.0.

## Is memory level?

In the [hour's soak](figures-of-0-3.md#an-hour-under-load), the validator that never restarted grew from 307 MB after ten minutes to 327 at the end.
A leak of 125 bytes a block would explain that, and so would one for each switch. Four validators with no delay make blocks 16 times as fast, so two
runs of nine minutes told them apart.

| | Blocks | Its resident MB in each minute, from the third |
|---|---|---|
| No faults | 430,566 | 334, 339, 343, 343, 343, 344, 343 |
| 60 switches and 60 restarts | 445,711 | 370, 372, 373, 369, 370, 388, 385 |

Nothing leaks with each block. With faults it stays flat for 30 switches and then steps, which looks like the allocator keeping a new peak.
That is inferred, and no run has been longer than an hour.
