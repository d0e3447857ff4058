# What bounds a laggard

**Result.** In the simulator's whole night, twelve restarted validators now fetch 35 MB of batches a second, where they fetched 25, against a load of 21. So they gain over three times as fast. With sixteen down, waits are still seconds long.

**Problem.** On 49 machines, fifteen restarted validators each fetched 20 to 25 MB/s for 15 s, and never gained. The simulator showed the same once it ran 49 rough machines at the whole load. At a part of the load, the limits below do not bind.

```sh no-run
cargo run --profile sim -p switchyard-sim --example laggards -- restart-12 --validators 49 --rough --rate 220000 --away 3 --seconds 6
```

That takes about 25 GB and six minutes.

## The causes

No one limit was the bound. Several lay just above the load, so lifting one gains little. The figures are MB/s in the second to fourth seconds after six restarts among 25 validators, whose share was cut to be like that among 49.
They are single runs of one seed, and a hiccup of the network moves them by several MB/s. The letters are the switches in [the patch](what-bounds-a-laggard.patch).

| | Limit | Change | By itself |
|---|---|---|---|
| | | None | 26.9 |
| A | A request for the next stretch waited behind two paced answers of 0.2 s each, and so did one for waypoints. | They go first, and come out of the same share. | 28.2 |
| B | Near peers were filled while far ones idled. | A peer without a queue is asked first. | 26.6 |
| C | A third of the peers counted as overworked and were spared, but each one's share assumed that all serve. | Only those that call themselves slow are spared. | 23.6, in a run with a hiccup |
| D | The room of 12 MiB held under half a second, from the request to the commit. | It is 24 MiB. | **31.6** |
| F | One that fell behind began with an estimate of 0.4 MB/s for its line. | It begins with the load that it has just carried. | It does not apply to a start. |
| H | One unanswered request held up the rest for as long as the queue that had once been before it. | That excuse ends once the line is idle. | 21.9, in a run with a hiccup |

A and B together gave 29.1, and all but C gave 30.0. All of them gave 34.7 with no peer spared but the busiest. So only D is shown to gain by itself.

The share was then the bound. A real bundle has about 92% of its batches' bytes, so a share of 1.25 times the load left little to gain.
It is now 1.5, and a validator that relays nothing serves as it would under a light load.

| Among 49, with twelve away for 3 s | MB/s | Blocks behind after 4 s: median; most | Serving clients after 6 s | The worst p99 of a second, in ms |
|---|---|---|---|---|
| Before | 24.7 | 355; 557 | 0 | 419 |
| The six changes | 31.8 | 183; 362 | 7 | 479 |
| And the larger share | 35.2 | 52; 366 | 9 | 404 |

The last build also has [other fixes](../bugs/a-wide-line-that-stayed-narrow.md). The three that do not serve are probably the machines that lose half their time, since three did not serve before the fault either.

## What it costs

Among sixteen laggards a relay now sends up to 16 MB/s of answers, where it sent up to 13. The simulator's rough lines are wider than the real tunnels, so it cannot show whether that fills them.

## Still open

- **With sixteen down, every quorum needs the worst machine.** In two seeds it was probably already behind at the fault, and commits nearly stopped until the others were back. The backlog then kept the p99 at 3 to 5 s for the 8 s that we ran, before and after these changes.
- **A machine that loses half its time** falls 200 to 500 blocks behind on the stream, catches up by fetching, and falls behind again.
- **The restart that once rose from 596 to 5,332 ms** did not come back, so its cause is unknown. In five seeds the p99 after 10 s was 284 to 966 ms before these changes, and 360 to 666 after them.
