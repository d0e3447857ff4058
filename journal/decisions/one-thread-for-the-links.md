# One thread for the engine and all its links

**Problem.** With 49 validators on 32 cores, each handles about 10,000 frames a second each way and can spare about 0.2
core for it. A busy member must also send 200 MB/s, and 16 liars may flood, without delaying votes.

**Options.** Bulk data on the consensus thread, in slices of 300 µs between looks at the votes; or on a thread of its
own, which costs every batch a second wake-up at each end. The `lanes` example of the transport times a vote and its
answer between two of 49 validators. One 5 s run each, on a 32-core machine that was also compiling (load 8):

| Beside the votes | p50 | p99 |
|---|---|---|
| Nothing | 0.18 ms | 1.17 ms |
| 200 MB/s from the same thread | 0.22 ms | 1.87 ms |
| 200 MB/s from another thread | 0.23 ms | 1.65 ms |
| 16 peers flooding, at 20 µs a frame | 0.30 ms | 1.69 ms |
| Nothing, over an emulated 20 ms round trip | 20.38 ms | 22.95 ms |

**Choice.** One thread: a second gained 0.2 ms at p99, which is within this machine's noise. Only handshakes have their
own, since strangers can ask for them. At the reference load, `perf` put TCP, TLS and the transport at about 27% of a
validator's 0.57 core.

**Cost.** This was measured on loopback. Where a packet costs ten times as much, bulk writes take a larger part of the
consensus thread, and a second thread may win.

**Fair turns count time, not bytes,** because one frame can hold a thousand signatures. The first version read the
thread's processor clock twice a turn, which took 2.2% of a validator. Now a peer with nearly all its savings is timed
by the ordinary clock, with a cap, so that a descheduled thread cannot throttle an honest peer.

**The emulated delay is at the sender.** At the receiver, with a shared clock, it could merge packets and wake-ups, and
so would look cheaper than a real network.
