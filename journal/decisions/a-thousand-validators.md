# A thousand validators

**Problem.** Version 0.4 stopped at 256 validators. The aim is 1,024 on machines with one core and 4 GiB, with the same stored
and signed bytes in smaller networks, and no cost to a network of 49. A full mesh of links stays.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Encoding a set | The old 32 bytes, unless the set reaches past 256. Then one fixed phrase in their place says that 128 bytes follow | Bit 255 as the flag: it changes the bytes of a network of exactly 256. A length in front: a new format version |
| Larger notes | Frames grow by 160 or 320 bytes for each validator past 256 | Larger frames for all: 49 validators would lose a tenth of each peer's share |
| HotStuff's doubts, which fill a digest | Groups of 256 take turns by round. The bench has at most 200 seats | A larger memo: every bound on proposals would move |
| Distances | A ping tells 256 of them | Whole rows: 3 KB in every heartbeat |
| A new view's proof, 135 KB at 1,000 | The leader deals it out like a proposal, unless work is overdue | Sending it to each: 135 MB from one core, again every second |
| Reports of late batches | 16,384 in all lists together. Origins take turns by the network's time, and show a batch only in their turn | A report of every origin: 40 MB for each validator and heartbeat. Oldest first: liars could hold every place. Turns by height: the leader steers it |
| Timeouts | The round trip that they all rest on gains 0.4 ms for each validator past 64 | A factor in each timeout: many places, and one would be missed |

The rejected options were worked out on paper. The turns have a price: among 1,000 validators of which 333 report junk, a censored
origin can wait 14 minutes for its turn. Among 199 it waits under 10 s.

## What trials found

A throwaway copy of the simulator counted signatures instead of checking them, and charged each engine for its own time, 7 µs for
each signature and a price for each packet. It is not kept, since nothing in the product may skip a check. It has no transport.
Each figure is one run.

| Trial | Found | Cure |
|---|---|---|
| 1,000, idle | Drawing a map took a third of the run's time while distances were unknown | Ask only the 64 landmarks, and draw less often |
| 1,000, idle | Maps from half-told distances differed, and so did wishes. Each few complaints led to a further view, and every validator got 8,400 notes a second | Wait for whole distances, and keep a gap between changes of view. The first change then took 2,000 notes |
| 500, 50 µs a packet | The leader revised its plan four times a second, for a third of its core | A gap between revisions |
| 500, leader killed | Late origins showed their batches to everybody: 1,260 a second at each validator | Showing in turn: under 80 |
| 500, leader killed | Strain slowed the pace to two proposals a second, each of at most 1,024 batches, so the backlog grew while the leader was half idle | Batches follow the pace, and a full proposal hurries the next |
| 1,000, a new leader under load | Its first large parcel was late, thousands of requests for pieces followed, and one validator was busy for 6.5 s | A bound on what the author mends for all peers together. The trial was not repeated |
| 150 processes, cold start | A third of the time went to P-384, the TLS library's first choice | X25519 |
| 199 processes on about ten cores | 37 changes of view in 35 s, and no receipt | The gap follows the round trip too: 6 changes, and every transfer settled |

One guess was wrong: that the large messages would be the danger. They were easy to find by reading. The storms came from rules
that are harmless among 49, and only a run showed them.

## What is left

- A leader on one core cannot be relied on. [The runs](../measurements/runs-with-199-and-1000.md) say why.
- In a turn of the backstop, each first claim still brings the new leader a whole quorum, 24 to 45 KB at 1,000.
- HotStuff's votes and timeouts go from all to all, and each timeout carries a quorum. It fits its frames at 1,024, but will be slow.
- The backstop sends directly, which one core cannot sustain for 1,000 validators under load.
- A leader with few neighbours carries no batches, and every origin then sends to everybody.
