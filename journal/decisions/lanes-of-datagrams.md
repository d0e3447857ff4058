# Lanes of datagrams

**Problem.** Version 0.4 sent everything by TCP, and mirrored lossy links by UDP at three times the bytes. At 1% loss with
1,500-byte packets its p99 was over a second. The engine now wants frames that may be lost, and reliable frames that a lost
packet does not hold up. One unmended loss holds up a round trip of batches, up to 40, so the aim is one in 10,000.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Guarding small segments | Copies in the next packets. At 300 bytes every 4 ms they add under 0.1% more packets | Reed-Solomon: mending takes 200 to 430 µs of the leader's consensus thread |
| Guarding large ones | Reed-Solomon over a tenth of a round trip. At 1,200 bytes every 4 ms and 150 ms, 1.5 packets a batch at 1% loss and 2.0 at 5% | Copies: 2 to 4 packets a batch |
| The last resort | Whole frames by TCP, oldest first. They need no room beyond the connection's inbox, so the receiver may refuse any datagram | Segments by TCP: each peer needs room to join a largest frame on each lane, 47 MB more among 199 validators |
| Congestion | A rate that starts high and is cut on heavy loss or a standing queue | A window, as in QUIC: it starts slowly and takes random loss for congestion. TCP whenever congested: it is slowest just when there is also loss |
| Sockets | One for each peer, connected | One for all: a flooder would fill honest peers' buffer |
| The processor | One share for each peer, then half a core in common | A share for each socket: liars would have three times as much. Asking the engine which work was useful: a wider interface |

The rejected options were worked out on paper, not built.

## Measured

These are from `examples/bursts.rs` on eight 4-core machines with 1,500-byte packets and a round trip of 80 ms, one run of 5 s
each. Their traffic passes through tunnels, and their kernels allowed socket buffers of 4 MB. A delay is the excess over the
shortest, as p50 / p99 in ms. A star marks a run before the two corrections below.

| Load | No loss | 1% | 5% |
|---|---|---|---|
| 2.9 MB of pieces at once, to seven peers | 12 / 28* | 11 / 29* | 12 / 28* |
| Seven origins, 300 bytes every 4 ms | | 0.5 / 3.3* | 0.5 / 5.0 |
| The same with 1,200 bytes | | 0.5 / 5.1* | 0.5 / 8.9 |
| The same with seven such batches at a time | 0.5 / 1.3* | 0.6 / 9.3* | 0.7 / 9.2 |
| Seven origins, 1 MB each at once | 15 / 46* | 23 / 67* | 21 / 202 |

No buffer overflowed in those runs. One machine sent 62,500 datagrams a second, the pacer's limit, with 0.26 of a core on the
transport's thread. Sending and receiving 35,000 a second each took 0.35 of a core.

## Wrong guesses

- **The measured loss was thought enough to size parity.** A young link knows too little: at 5%, small batches' p99 was 170 ms.
  The estimate now errs high by a standard deviation, which gave 5 ms.
- **A link's rate doubled every 100 ms while it was idle.** So each burst overflowed a bottleneck anew. With 3 MB a second in
  bursts through 50 Mbit/s, a sender resent 7,273 segments, and now resends 2,325. The p99 hardly moved: 1,255 to 1,070 ms.
  With 1 MB a second it got worse, from 625 to 908.
- **A path that drops only large datagrams was expected to drive the rate to its floor.** Small signals kept the loss below
  the threshold instead. Four cuts in a row now send the link to TCP until a full-sized call is answered.

## What it costs

- The first bursts through a narrow line overflow it, because a link starts at full rate.
- Datagrams yield too much to a TCP transfer that fills the same bottleneck. Beside BBR on 50 Mbit/s with 1% loss, pieces that
  needed 45% of the line lost a quarter of their number in the first 5 s, and waited up to 550 ms. TCP was not starved, even by
  twice the line's rate in pieces.
- Whoever floods beside a busy honest peer shares the half core with it equally.
- Linux before 6.13 looks through all of a port's sockets for each datagram. That cost was not measured with 1,000 peers.
- The transport grew from about 3,150 lines to 4,030, without tests.
