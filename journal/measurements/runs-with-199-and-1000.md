# Runs with 199 to 1,000 validators

**Result. A thousand validators carry the load, but the target is missed twice over.** Eight to a machine of eight cores, at 20,000
transfers a second and with the leader killed, p99 was **1,581 ms**, against a target of 1,500 and a goal of 600. Away from the kill it was about
1,000. Every transfer settled, and every answer was right.

**The run on 1,000 machines of one core was not made.** Both runs in which such machines had to lead stalled for about 20 s. What was then
left of the machine time would not have started 1,000 machines. No size was refused.

## Four runs with 1,000

Each had 2 million accounts, `panel`, the settings that `testnet` writes, the round trips of `wan5.toml` and packets of 60,000 bytes.
Each region had a client machine of four cores. The same load ran for 35 s, of which the first 5 are not counted. The leader
was killed once 380,000 transfers had committed. Every validator had a core's share, and most were eight to a virtual machine. In runs 1 to 3, 25 had
a machine of one core, and were profiled. Traffic went through tunnels that use the machines' own cores, and machines differ in speed by up to a factor of two.

| Run | Commit | Machines of one core | p50 | p99 | Slowest | Unanswered of 699,065 | Wrong | Changes of view |
|---|---|---|---|---|---|---|---|---|
| 1 | a7449e6, on an older base | The first 24 in line to lead | 864 | **29,032** | No answer | 847 | 0 | About 15, after the kill |
| 2 | de3fdd8 | The same | 28,901 | **No answer** | No answer | 185,153 | 0 | About 10, from the start of the load |
| 3 | de3fdd8 | Only followers | 756 | **1,610** | 3,105 | 0 | 0 | 1 |
| 4 | 83a7f44 | None | 721 | **1,581** | 2,359 | 0 | 0 | 1 |

Runs 3 and 4 are easier than runs 1 and 2, and do not show that those would now pass.

In run 4, each second's p99 was 895 to 1,081 ms, but for five seconds around the kill, of which the worst had 2,269. The first two seconds
of the warm-up were as slow. The median machine used 4.8 of its 8 cores, and no sampled validator held more than 329 MB. All 999 survivors
had the same newest block. No cold start changed view. The median validator was in touch with 98% of its peers after about 30 s.

### Why one core could not lead

In run 1, a leader with one core served for 20 s, with a p99 of about 1,000 ms and 0.55 of its core. Its machine was among the quickest. None of its
dozen successors with one core got anywhere, and the first with eight cores did. In run 2 the first leader failed too.

A leader takes about 3,500 packets a second, of which 2,600 are batches. On a machine that had fallen behind, the profile shows the kernel
clearing fresh pages for the tunnel, and the validator with under a tenth of the core. It sent next to nothing, and so was found absent. These machines
hand free memory back to their host within seconds, and take it again at about 200 MB/s. So a queue probably costs more than the core has left to
drain it. That is an inference, and a machine with memory of its own may do better.

Followers with one core used 0.75 to 0.86 of it at the median. In each of runs 1 and 3, three of the 25 fell behind in the same way, and did not catch up under
load. Their fetcher spent its time on looking over what was missing. It now rests between looks, which has not been tried on one core.

### What was changed

None of this does anything up to 64 validators. The changes were not timed apart.

| Before run | Change | From | Reason |
|---|---|---|---|
| 1 | A leader that has not been heard yet gets 16 ms longer for each validator past 64 | 65 | Voting begins with a third of the links missing, and those peers complained. A first form also spared a leader whose link had gone down, which a simulator test caught |
| 1 | Each validator's heartbeats go round the ring from its own place | 65 | All sent to the same few at once |
| 1 | Heartbeats with news go to 32 peers every 8 ms, and urgent datagrams leave 48 µs apart after a burst of 256 | 257 | Bursts. A machine now drops at most a few hundred packets a second, and that seldom |
| 1 | Pings and acknowledgements are rarer | 257 | Each takes a packet. A lost batch among 1,000 is now sent again only after a second, and a longer route takes about a minute to show |
| 1 | Nobody announces that it has entered a view | 257 | It cost 1,000 packets to spare a few summonses |
| 1 | One claim in 16 brings its quorum | 257 | All of them came to 24 MB |
| 2 | That holds for repeats too, in turns | 257 | In run 1 every repeat brought it, so the leader was sent 24 MB a second |
| 2 | A validator waits up to half a round trip while further complaints could lead to a later view | 257 | In run 1, two fifths went to one view and the rest to another, which cost a second. It still happened in run 2, when leaders were failing |
| 2 | A new leader cannot be found frozen, and no batch is sent again, for 3.2 ms for each validator past 64 | 65 | In run 1, successors were dropped after a second each |

Two ideas were dropped. Proposing twice as often would cut about 170 ms by estimate, but machines of one core have no time for it. It was never run.
In runs 2 and 3, an origin with late batches held its next one back for a second longer. That saved no leader, and made late transfers later.

One guess was wrong: that the quorums in claims were what stopped the new leaders. Run 2 failed without them.

### What is left

- A leader with one core needs fewer packets. A relay in each circle could gather the batches, as it does the votes.
- The kill adds about 1,300 ms to the slowest transfers. Without it, waiting for the next batch and the next proposal takes up to 600 ms, so the goal of 600 needs a quicker pace.
- A cold start takes half a minute.
- Only a killed leader under `panel` was tried. The backstop, a frozen leader, added loss and packets of 1,500 bytes were not. HotStuff's timeouts were not looked at.

## Earlier runs, from 400 to 1,000

Eight validators shared each virtual machine of eight cores, and each region had a client machine. The network had 2 million
accounts, `panel`, the round trips of `wan5.toml` and packets of 60,000 bytes. The settings were those that `testnet` writes, which
gives each validator one verifier on such a machine. Traffic went through tunnels that use the machines' own cores, and machines
differ in speed by up to a factor of two. Each row is one run. The last two used builds with more lines in their logs.

| Validators | Changes | Seconds | Fault | p50 | p99 | Slowest | Checked | Cores in use of 8, median and most | Most memory |
|---|---|---|---|---|---|---|---|---|---|
| 400 | None | 12 | | 373 | 509 | 608 | 339,081, all right | 4.5, 5.9 | 300 MB |
| 400 | None | 10 | Leader killed | | | | The clients' results were lost | 5.2, 6.9 | 349 MB |
| 1,000 | E, F | | | | | | **No transfer was sent** | 5.3, 6.0 | 1,190 MB |
| 520 | E to J | 22 | Leader killed | 438 | **784** | 1,511 | 519,194, all right | 4.7, 5.8 | 335 MB |

Among 520, each second's p99 was about 590 ms, and 1,085 at the kill. There was one change of view, and the new leader had a
certificate 0.5 s after the kill. The slowest transfers came in the last two seconds, when all metrics were read; the cause was not
found. A follower used 0.41 cores: 0.18 for consensus, 0.12 for signatures and 0.04 for the ledger. It sent 1,200 datagrams a second.

An earlier start of the 1,000 is left out. A time limit of the script killed 456 of them, so all were started afresh.

### How the 1,000 failed

| Seconds | What happened |
|---|---|
| 7 to 10 | Validators began to vote. At 30 s the median one was in touch with 978. About 146,000 dials had timed out by then |
| 19 to 28 | The idle leader made five empty proposals, which only its panel calls for. With each burst of votes, a machine's interface dropped thousands of packets |
| 30 | A typical validator had heard hundreds of complaints, from peers that had found the working leader absent |
| 48 | The view changed, because the panel had not prepared in time |
| 52 to 82 | Six more changes followed. The median validator received 2,600 summonses of 67 KB |
| 80 to 95 | The median validator sent 20 MB/s, and each interface dropped 26,000 packets a second. Links closed, and 384 peers were in touch |

A validator that has left a view sends its summons to every peer that has not said that it has left too, every second. Once those
words were late, the summonses kept them from ever arriving. The processors were not full. The flood is measured, but that lost
votes stalled the panel is an inference. Eight validators behind one interface make each burst eight times as large as one would.

None of these changes does anything up to 64 validators, and E, H and I nothing up to 256. They were not timed apart.

| | Change | Reason |
|---|---|---|
| E | A follower's reliable broadcasts go to 32 peers every 8 ms | When the leader of 400 was killed, some machines dropped 3,000 to 5,000 packets. It did not save the 1,000 |
| F | A probe is repeated no sooner than a new one may be sent, and `bench` asks only 128 validators for the latest height | A read at every validator costs a packet for every pair. Every validator is still compared |
| G | One validator's summonses hold at most 3,072 complaints a time, so 9 go out among 1,000. Peers take turns round a ring | The flood: at most 0.6 MB/s in place of 67. Picking among the silent would send all copies to the last few |
| H | Votes go by relay after a quiet spell too | The bursts |
| I | A panel can spare at least 5 members for each 256 validators after the first 256 | One of 336 members could be chosen that spared one |
| J | A peer is live until a second heartbeat is missing, as among 49 | Among 1,000, one lost heartbeat made a leader absent |

One guess was wrong: that the danger would be the kill, or the cores. The network failed while idle.

## Among 199

### Method

Each validator had a virtual machine with two cores, and each region a client machine with four. The round trips were those of
`wan5.toml`, and packets held 60,000 bytes. Traffic went through tunnels that use the machines' own cores: about 0.3 of a
follower's 0.8, and more of the leader's. Machines differ in speed by up to a factor of two. All runs used the same machines.

Every run had a fresh network of 2 million accounts with `panel`, default settings and a new seed. The load began 12 to 20 s
after the validators, and its first 5 s are not counted. From run 9 on, the clients may have begun up to a few seconds apart.

Runs 1 to 4 used commit 9ad699e or release 0.4.0. The others used later commits of the same day with the changes below, and read
their intervals from the environment. The last three had the values that are now in the code. That code itself has not been timed.

### Every run

Times are in ms. *Pace* is the interval between proposals, and then between one origin's batches. No run had a wrong, refused or
unanswered transfer. In the two marked runs the validators were stopped before every client had finished its check.

| Run | Changes | Pace | Seconds | Fault | p50 | p99 | Slowest | Changes of view under load |
|---|---|---|---|---|---|---|---|---|
| 1 | None | 39, 16 | 15 | | 743 | 3,629 | 5,210 | 9 |
| 2 | None | 39, 16 | 15 | Leader killed | 296 | 2,908 | 3,858 | 8 |
| 3 | Release 0.4.0 | | 15 | | 3,719 | 16,843 | 22,413 | About 9 |
| 4 | None, while sampled and profiled | 39, 16 | 10 | | 610 | 4,088 | 5,636 | 6 |
| 5 | A | 39, 62 | 10 | Leader killed | 256 | 484 | 690 | 1 |
| 6 | A | 39, 62 | 15 | | 275 | 482 | 664 | 1 |
| 7 | A | 39, 62 | 15 | | 289 | 515 | 983 | 1 |
| 8 | A | 39, 62 | 15 | | 275 | 1,040 | 1,323 | 1 |
| 9 | A | 58, 92 | 10 | | 271 | 384 | 465 | 0 |
| 10 | A, no slowing under strain | 39, 101 | 10 | | 278 | 431 | 557 | 0 |
| 11, check unfinished | A, early B, C | 39, 62 | 8 | | 254 | 2,294 | 2,572 | 0 |
| 12 | A, early B, C | 48, 48 | 8 | | 268 | 823 | 1,065 | 0 |
| 13 | A, early B, C, while sampled | 58, 92 | 10 | | 318 | 563 | 717 | 0 |
| 14 | The same with one verifier, not sampled | 58, 92 | 10 | | 294 | 618 | 838 | Not read |
| 15 | A, early B, C, D | 58, 92 | 9 | | 264 | 366 | 511 | 0 |
| 16 | A, early B, C, D | 58, 64 | 9 | | 255 | 360 | 460 | 0 |
| 17 | A, early B, C, D | 39, 62 | 9 | | 258 | 376 | 821 | 0 |
| **18**, check unfinished | All | 58, 64 | 15 | | 238 | **312** | 428 | 0 |
| **19** | All | 58, 64 | 10 | Leader killed | 237 | 384 | **584** | 1 |
| **20** | All | 58, 64 | 15 | | 243 | **321** | 473 | 0 |

Three further runs gave no figures, because the validators started after the load was due.

In the last three, the median machine used 0.8 cores and the busiest 1.3. No validator held more than 302 MB.

### What was wrong

The leader took up to 16,000 packets a second, and both its cores were full. Origins found it late and showed their batches to
everybody, which made more work. Each successor inherited the backlog, and was replaced in half a second. The simulator had given
p99 232 ms and a leader at half a core, since it has no transport and charged 25 µs for a packet.

None of these changes does anything up to 64 validators.

| | Change | Gain |
|---|---|---|
| A | Origins send fewer batches, and give the leader 3.2 ms longer for each validator past 64. Strain slows the pace half as much | No cascade of views. The parts were not timed apart |
| B | A leader that has led for 10 s may look further away. In runs 6 to 8 the lead moved to a neighbour, probably since load lengthens the leader's pings | No change of view without a fault. An early form also stopped the first move to the best region, and cost about 15 ms of p50 |
| C | Acknowledgements wait up to 120 ms, and the leader checks signatures in larger jobs | None shown alone. The leader sends about 2,000 packets a second |
| D | A link sends no parity until it has lost something. A quiet link had needed half a minute to show that it was clean. Pieces also get longer turns | The leader takes about half as many packets. Run 13 against 15: p99 563 to 366 |
| | Proposals are half as far apart again | Run 17 against 16: p99 376 to 360, one run each |

One guess was wrong: that fewer batches would be enough. Runs 10 to 14 still had bursts of slow transfers until D.

### What it costs, and what is left

- A lying leader can delay batches 430 ms longer among 199 validators before it is replaced, and 3 s longer among 1,000.
- A frozen leader is found no sooner than that. Only a killed one was tried.
- A large network's link mends its first loss by resending, which takes up to 160 ms longer than it did. No run had added loss.
- Runs 6 to 8, 11 and 12 were slowest about 11 s into the load, and the cause was not found. The last runs do not show it.
