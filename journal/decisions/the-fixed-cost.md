# The fixed cost, and the consensus thread

## The problem

On one machine, 49 idle validators took 3.7 cores, and 12 at 1,000 transfers a second. Among 49 real machines, the consensus thread was 47 to 57% full in the night.
The figures below are from a virtual Xeon of the Ice Lake generation that was full of other work.

## Where the time went

| Part of the consensus thread, in % | 49 idle | 49 at 1,000/s, starved | 15 in a starved night |
|---|---|---|---|
| Sleeping and waking | 25 | 5 | 5 |
| Sending, with the cipher and the kernel | 25 | 20 | 15 |
| Receiving, without the engine | 14 | 13 | 10 |
| Signatures | 0 | 16 | 18 |
| The rest, which is flat | 36 | 46 | 52 |

An idle validator woke 700 to 800 times a second, for 80 µs each. Nearly every waking was for one heartbeat, and found the caches cold. So no function was worth tuning, and only fewer datagrams could help.

## What was built

**Idle followers rest.** After 10 s without work or news, in a network of over 16, followers send each other only every fourth heartbeat, and ping about a fifth as often. Heartbeats to and from the leader stay
as they were. Each side says that it rests, so nothing changes towards release 0.8.0. A resting peer is counted as heard, and no other rule knows of it.

**The porter seals.** The cipher moved to the thread that already made the calls for pieces. It is woken once a turn, where it was woken for each train. While datagrams come thick and fast it takes votes too.
[A helper may be late](late-helpers.md), so the consensus thread takes back any urgent train that still waits at its next turn.

**Three passes were removed.** The consensus thread read every committed submission to find the rare orders, which the ledger now tells it. It decoded a whole proposal if one fate might be junk.
And at each tick it ranked all peers' strain once for each peer, which was 4% among 49. None of these was timed by itself.

## Results

Each is one run at real-time priority, with no wrong answer. **Only the idle cost has fallen much.** The targets were 1 core idle, 5 at 1,000 a second, and 0.25 for the thread in the night.

| | Before | After |
|---|---|---|
| 49 idle: cores in all; wakings a second of each consensus thread | 3.3; 686 | 1.5; 246 |
| 49 at 1,000 a second: cores in all; p50 / p99 in ms | 17.2; 128 / 169 | 17.2; 142 / 171 |
| Ten in a night of 62,000 a second: cores of each consensus thread; of each porter | 0.40; 0.04 | 0.36; 0.08 |
| The same: cores of each validator; p50 / p99 in ms | 1.61; 182 / 207 | 1.56; 180 / 206 |

The higher median at 1,000 a second was not traced. The last validator's own time for ordering was 141 ms in both runs.

When it is not starved, that network makes 72 blocks a second, and its consensus threads spend 36% on signatures and 19% on switching tasks. Our starved profile had hidden both.
So the next steps are fewer checks of quorums and fewer wakings.

**A longer wait between busy turns** was then tried by itself, with ten validators in a night of 70,000 a second, one run each.

| From one waking to the next, in ms | 0.35, as before | **0.7, as kept** | 1.2 |
|---|---|---|---|
| Cores of each consensus thread; of each validator | 0.36; 1.70 | 0.33; 1.61 | 0.31; 1.58 |
| p50 / p99 in ms | 181 / 208 | 184 / 210 | 183 / 209 |

We kept the middle one, since among 49 a payment passes more relays, and each adds this wait. It applies only above 8,000 datagrams a second.

## What was not built

- **Resting under a light load too** would save about 40% of the heartbeats there, since the panel's must stay. But followers would then take a second to miss each other, and not 0.35 s. When a site fails with
  its leader, that delays the next leader. It would slow a real outage to lighten a test.
- **Letting datagrams gather for milliseconds while idle.** A pong would wait too, and its sender cannot be believed about that wait. Neighbours would then seem too far apart to relay for each other.
- **A higher floor for the pace among many.** A proposal costs each of 49 validators 3 to 4 ms. Half as many would, by arithmetic, still leave over 10 of the 17 cores, and add up to 14 ms to each payment. Strain already slows the pace on a full machine. We later measured it, and [built it](#how-many-blocks-and-probes-are-needed).
- **A thread that reads and opens datagrams.** By arithmetic it would take 0.045 cores from the consensus thread in the night, and give it back 0.01 in cache misses. Its own wakings would cost 0.04, and every vote would depend on one more thread.
- **Checking quorums on the verifiers** would move about 0.04 cores. It is the largest part left after the pieces, but would put a queue on each of a payment's three rounds.

## What it costs

- A follower that freezes on an idle network is missed by the other followers after up to 1.2 s, and not 0.35. The leader misses it as soon as before.
- On an idle network, distances follow a new route in 20 s, and not 4.
- On a busy validator, a vote waits for the porter to wake. If the porter loses its core in the middle of a call, that one link waits for it, as it did before.

## How many blocks and probes are needed

These are 49 validators on `wan5.toml` at 1,000 transfers a second, on that Xeon at real-time priority, one run each. The interval was set by `proposal_interval_ms`.

| | Proposals a second | Cores in all | Datagrams a second from each | p50 / p99 in ms |
|---|---|---|---|---|
| Release 0.8.0 | 74 | 19.2 | 1,548 | 127 / 168 |
| 14 ms, as before | 72 | 19.1 | 1,542 | 127 / 168 |
| **28 ms, about as kept** | 36 | 12.8 | 1,104 | 136 / 180 |
| 56 ms | 18 | 9.5 | 897 | 151 / 204 |
| As before, with 4,000 reads a second. Strain slowed the pace. | 50 | 23.4 | 3,303 | 134 / 176 |

We had feared that the work above had raised the cost from 12 cores to 17. It had not: the 12 was another machine's, and release 0.8.0 takes as much on this one.

**A proposal costs each validator 3.5 ms and 12 datagrams each way.** With no proposals at all, 6.4 cores would remain for heartbeats and payments, so no pace reaches 5 here.
We raised the floor of a light load to 29 ms among 49 after all, since its wait then only equals that of the reference load. It is never over a third of a round trip, so a network in one place keeps 14 ms.

**The night keeps its pace.** It has 61 proposals a second, of which some make two blocks. Half as many would save 370 of its 21,000 datagrams, and about 0.05 cores on Zen 5 by proportion. They would add 8 ms to the median and up to 16 to the p99.

**Probes were a tenth of the night's datagrams.** Once all members read, each validator sends 48 probes 18 times a second, and signs as many answers. With acknowledgements that was 2,000 datagrams a second each way, which is more than votes and heartbeats together.
Under a heavy load they are now 100 ms apart and not 55. By arithmetic that saves 900 datagrams and 390 signatures a second. A read of the latest state waits 22 ms longer on average, and 45 at most. No payment waits for a probe.

- One validator could probe for its whole site, which would save about 1,500. But that site's reads would then wait for one machine, and machines are often robbed.
- Heartbeats could ride with probes, which would save 480. Their intervals would then vary by half, and the detection of frozen peers rests on those.

## The consensus thread's roofline

The floors are for the night on Zen 5, by counting. The shares are from a profile of 15 validators at 45,000 submissions a second on the Xeon, where the thread took 0.38 cores.

| Part | In the night, each second | Floor in cores | Share of the profile |
|---|---|---|---|
| Signatures | 140 quorums, 330 parcels, and about 1,000 of its own to sign | 0.05 | 25% |
| Sleeping and waking | 1,430 turns | 0.02 | 15% |
| The rest of the kernel | 21,000 datagrams to read | 0.05 | 7% |
| The cipher, hashing pieces, and copies | 27 MB | 0.04 | 10% |
| The engine and the links | 2,400 batches and 42,000 frames | 0.03 | 43%, with no function over 1.4% |
| In all | | **0.19** | Measured among 49: **0.44** |

So the thread is still over twice its floor, and no one part explains that. Checking quorums elsewhere would move 0.03 cores, at the price of a queue in each round. It allocates 50,000 times a second, for 3% of its time.
We moved nothing more off it, and so did not split `Core`.
