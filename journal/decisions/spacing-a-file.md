# A file waits at the door

**Problem.** While a file of 150,000 lines cleared, the others' p99 was 262 to 422 ms, against a limit of about 320. The file's 3 MB go
to 48 peers, and the client kept 2 MB of it in flight. Two queues formed: on the validator's links, where every later proposal waited
for the copies, and on the client's one stream, where its single transfers stood behind the parts. The door already let a small
stream pass a large one, but it never saw two.

**Options.**

1. *Relay the parts through peers.* It spreads the 144 MB, but needs pieces, and answers for relays that lie. Not built.
2. *Propose large batches only once a quorum holds them.* It spares other members, but not the sender's own 22% of the load. Not built.
3. *A window of uncommitted bytes.* One large enough to clear the file in 3 s is still a burst of 150 ms at a gigabit. Not built.
4. *A rate that follows the time to commit*, and a second stream in the client (7838487).

**The rate**, in a model of one link with commits of 180 ms. Each cell is the longest wait on the link in ms, and the seconds to send 75 parts of 50 KB.

| Link, MB/s | 50 | 80 | 125 | 250 |
|---|---|---|---|---|
| Grows until late, then falls by a tenth a part | 312; 4.0 | 230; 3.0 | 130; 2.0 | 0; 1.8 |
| The same, falling by a fifth | 159; 4.2 | 159; 3.0 | 147; 2.0 | 0; 1.8 |
| Grows less the later it is | 93; 4.3 | 102; 3.1 | 46; 2.1 | 0; 1.9 |

The last was chosen, with slower growth still. Over a long file its queue peaks at about 200 ms.

**Measured** with 49 validators on one saturated machine, one run each: the others' p99 was 399 ms before and 327 after, and the file took 1.3 s
and 2.5 s. There every batch looked late, and the rate fell below its start. So it now never falls below 64 MB/s, at which the file takes about 2.5 s.

**Cost.** The file is slower on quick links: 0.6 s was possible before. On a link of less than half a gigabit the queue forms as it did.
