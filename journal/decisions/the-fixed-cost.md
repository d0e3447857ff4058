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

## What was not built

- **Resting under a light load too** would save about 40% of the heartbeats there, since the panel's must stay. But followers would then take a second to miss each other, and not 0.35 s. When a site fails with
  its leader, that delays the next leader. It would slow a real outage to lighten a test.
- **Letting datagrams gather for milliseconds while idle.** A pong would wait too, and its sender cannot be believed about that wait. Neighbours would then seem too far apart to relay for each other.
- **A higher floor for the pace among many.** A proposal costs each of 49 validators about 3 ms. Half as many would, by arithmetic, still leave two thirds of the cost, and add up to 14 ms to each payment. Strain already slows the pace on a full machine.
- **A thread that reads and opens datagrams.** By arithmetic it would take 0.045 cores from the consensus thread in the night, and give it back 0.01 in cache misses. Its own wakings would cost 0.04, and every vote would depend on one more thread.
- **Checking quorums on the verifiers** would move about 0.04 cores. It is the largest part left after the pieces, but would put a queue on each of a payment's three rounds.

## What it costs

- A follower that freezes on an idle network is missed by the other followers after up to 1.2 s, and not 0.35. The leader misses it as soon as before.
- On an idle network, distances follow a new route in 20 s, and not 4.
- On a busy validator, a vote waits for the porter to wake. If the porter loses its core in the middle of a call, that one link waits for it, as it did before.
