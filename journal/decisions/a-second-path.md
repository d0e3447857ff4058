# A second path for links that lose packets

**Problem.** On 49 machines, 1% loss raised the p99 from 220 to 400 ms, and the median by 100 ms. A follower gets thousands
of packets a second and votes in order, so it is nearly always waiting for TCP to resend one.

**Options.** QUIC was not built: it also resends after a round trip, and its independent streams do not help a follower
that needs every batch. Repeating only votes was not built either, as most of the lost bytes are batches. Only redundancy
removes the wait. So a lossy link's whole byte stream is *mirrored* in UDP datagrams, each byte twice, and the receiver
takes each byte from the path that brings it first ([the design](../../crates/consensus/transport/README.md#loss)). TCP stays the
backstop, so the engine, the frames and older releases see no change.

## Measurements

Each cell is one run of 8 to 25 s on a shared 32-core machine: p50 / p99 in ms. Seeds and commits differ between runs.
To build without the mirror, have `LossWatch::open_mirror` return `None`.

**Real loss.** Twelve validators at 13,000 transfers/s, in a network namespace. Their packets cross a tun device, where a
small program adds an 80 ms round trip and drops 1% each way. The busiest member sends about as much as in the reference load.

| | 1,500-byte packets | 60,000-byte packets |
|---|---|---|
| No loss | 193 / 333, on a very busy machine | 182 / 239, on a busy one |
| CUBIC alone | **Stalls**: carries 3,831 a second | 230 / 341 |
| CUBIC and the mirror | **Stalls**: carries 2,159 a second | 201 / 267 |
| BBR alone | 249 / 498; 247 / 496 | |
| BBR and the mirror (chosen) | 171 / 186; 170 / 175. Earlier commits gave a p99 of 183 to 321 | |

The validators used 193 and 200 processor-seconds in those two runs, and 148 with BBR alone in a run as long.

**Emulated loss.** Sixteen validators at 6,500 a second, with `scripts/measure.sh loss`.

| | Last commit | An earlier commit, beside a build | Cores for each validator |
|---|---|---|---|
| Without the mirror | 274 / 432 | 246 / 423 | 0.43 |
| With it | 172 / 193 | 185 / 483 | 0.78 |

Without loss no datagram was sent. While one validator got 197,000 junk datagrams a second from a peer's address, the
network without loss gave 166 / 196. With every second validator on release 0.1.0, only the links between new ones were
mirrored, and every transfer was answered.

## What went wrong

- **The stall under CUBIC was a surprise.** All earlier trials had 60,000-byte packets. Mirroring does not mend it, since a
  gap must still wait for TCP. So a lossy link also [changes to BBR](congestion-control.md).
- **The first rate cap left out those who mattered.** It was an even share, 256 KiB/s among 49, but members' loads are
  uneven, and the busiest lose the most packets. With it, 49 validators gave 236 / 315 (a3d272a).
- **Mirroring fed congestion.** The load above needs about 300 Mbit/s in all. Behind one bottleneck with a 20 ms queue:

  | | 400 Mbit/s | 550 Mbit/s |
  |---|---|---|
  | BBR alone | 254 / 715; 283 / 482; 261 / 446 | |
  | All mirrors start at once (f5d9fcb) | Carries 3,692 a second | |
  | They start in steps (cd1c751) | 5,044 | 9,007 |
  | And a receiver can stop them (16c9c5d) | 11,484 | All of it: 514 / 2,220 |

  TCP's counts miss what the sender's own queue drops, hence the receiver's stop. Late batches are also fetched, which
  adds load, so one second of overshoot takes many to drain. The bottleneck runs were not repeated after 23f3564, which
  shortened the first rest from 10 s to 5.

## Cost

A mirrored link takes three times the bandwidth. **On a lossy path without that room, the mirror still does harm** each time
it tries, which is ever more rarely. Parity in place of the second copy, or a measure of spare bandwidth, would be the next
things to try. When loss begins, latency settles after about 5 s.

Loss is read by `sock_diag`, since the `TCP_INFO` socket option needs unsafe code, and probes would cost a clean network
packets. That works only on Linux. Elsewhere a validator accepts copies but sends none.

## Judging all links together

One link's counts are too few to show less than about 4% loss, so behind a shared bottleneck the mirrors settled where
they just overfilled it, and each link tried again on its own. Now a validator also compares the loss on all its links
with what it was before it mirrored, and a rise rests them all.

Six validators at 4,000 transfers/s for 36 s, through the tun device as above, need 53 Mbit/s by TCP and 167 with mirrors.
Each cell is one run, p50 / p99 in ms, the first seconds included:

| | No bottleneck | 75 Mbit/s with a 20 ms queue |
|---|---|---|
| UDP blocked | | 229 / 370 |
| Each link on its own (0.2.0) | 174 / 278 | 247 / 659 |
| All together too (chosen) | 174 / 280 | 232 / 517 |

That halves the harm and does not end it, since only trying shows whether there is room. A rise in loss from another
cause costs 30 s without mirrors. Two earlier trials with ten validators overloaded the tun program, so that neither
build kept its mirrors on. They gave a p99 of 923 and 756 before and 860 and 520 after with a bottleneck, and 563 and 445
before and 829 and 621 after without one.

## On separate machines

Fourteen validators on a machine each, an 80 ms round trip, 1% loss, 60,000-byte packets, 20,000 transfers/s for 10 s. The
replies to the one client crossed the same loss and 40 ms of delay, with no mirror. Release 0.1.0 gave a p50 and p99 of 293 and
397 ms. Two runs of d3cd072 gave 219 / 279 and 219 / 275. [figures-of-0-3.md](../measurements/figures-of-0-3.md) has the figures at 49.
