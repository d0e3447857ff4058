# Laggards leave the live stream, and fetch in bundles

**Decision.** A validator either takes the live stream or fetches, and says which. What it fetches is abridged as a parcel is. Its peers bound what they serve by the load.
We had planned the opposite, which was to keep laggards in the stream and spool it to disk.

## The problem

On 49 machines, sixteen restarts made the slowest transfer take 3 to 10 s, and in one run two validators had not returned after 28 s. On calm nights, robbed machines fetched up to 3,700 batches a second.
We guessed that they had all been sent those batches once, and had had no room for them. The logs of the two were of no use, since only access lines had been kept. These are the counters of calm nights, in MB a second.

| Validator | Cores stolen | Received in all | Fetched | Refused for want of room | Datagrams a second |
|---|---|---|---|---|---|
| A typical one | 0.1 to 0.9 | 23 to 31 | 0 to 0.9 | 0 | 19,000 to 23,000 |
| Out of the plans for a whole run | 5.2 | 20 | 19.1 | 0 | 2,500 |
| In and out, in two runs | 4.5; 4.6 | 26; 28 | 16.3; 16.4 | 0.4; 0 | 5,700; 8,600 |
| Mostly in | 3.2 | **38** | 15.8 | 0.2 | 16,700 |

**The guess was wrong.** Hardly anything was refused, so a spool would have kept hardly anything. The machine that fetched the most took fewer bytes than a healthy one, and kept pace although it lost five of its eight cores.

The waste is in the last row. That validator was less than a second behind, so the authors kept it in their plans. The stream and its fetches together were all that its tunnel carries.
We infer that it then lost pieces, rebuilt few parcels, and so had to go on fetching. The simulator shows such a state on tight lines: returning validators receive 9.5 MB a second, fetch 1.5, and stay 200 blocks behind.

## The options

The night commits 20 MB a second. The stream takes about 26 for that, plain fetching takes 20, and abridged batches about 14. A line carries 35 to 42.

| Option | Verdict |
|---|---|
| Stay in the stream, spool it, and fetch the gap | Not built. It leaves 10 MB a second for the gap. Sixteen laggards that relay nothing would have each of the other 33 send 39 MB a second before any gap. If they do relay, everybody waits behind their full lines. |
| Stay in, and fetch within a window that follows the delay | Not built. The bare tunnels add up to 100 ms by themselves, so delay says little. |
| Stay in, and fetch at a fixed part of the load | Not built. It slows wide lines too, and a lying leader could hold a validator back with useless pieces. |
| **Leave by its own word, and return when near** | Chosen. It leaves over 20 MB a second for the gap. All authors act at once, where each used to judge the laggard by itself. |
| Fetch deltas | Not built. They take about as many bytes as the batches, and leave a hole in the history. No laggard has yet been shown unable to execute. |
| Open the links before the ledger has loaded | Not built. Without a spool it saves only the handshake. |

Four smaller changes go with it.

- **Bundles.** An answer from the log names each key once, and leaves out what its submissions have in common. It is one frame in place of about twenty.
- **Sparing.** A backlog is not fetched from the leader or a busy origin. Every second attempt used to go to the leader. A validator that has just started knows of no busy origin, so it goes by the proposal.
- **A share of the line.** Sixteen laggards could take 64 MB a second from each peer. In the night they now get about 12, which lets each receive 1.25 times the load, and gain by the abridging too. This replaces the rule for strained validators.
- **Keys.** A returning validator could read no parcel for a second, since an author tells each key only once in that time. It now tells them again when somebody joins its plan.

A laggard whose line narrowed used to fill it with repeats. It now asks for nothing while more peers than can lie are late and yet keep sending.

## What it gained

These are single seeds of the simulator's `examples/laggards.rs`, with 19 validators and a fifth of the night's bytes. Lines carry 1.8 times what a calm validator receives, or 1.6 where marked.
They were taken before relapses were judged sooner, and before pieces lost their signatures. The share of the line does not apply at this load, so it is **unmeasured**.

| Trouble | Before | After |
|---|---|---|
| One is down for 2.5 s (1.6): it takes payments again after | 4 s | 2 s |
| Six are down for 2.5 s: all take payments again after; the p99 is under 260 ms after | 5 s; 6 s | 3 s; 4 s |
| Three lines carry 0.9 of the stream: blocks behind after 12 s | 610, and rising | 244, between 80 and 360 |
| Six are down (1.6, with uplinks fitted to each one's calm role): the p99 after 10 s | 596 | **5,332** |

The last row is a loss. That network was already failing while the six were down, with a p99 of 883 ms, and it collapsed on their return with and without the change. Without it, it recovered within the run. We did not trace that, and it [did not come back](what-bounds-a-laggard.md#still-open).
With six down, the p99 is 650 ms even before anybody catches up. So the outage itself costs more than the return.

## What it costs

A validator that is off the stream casts no timely vote, and its receipts come later. If the quorum needs it, commits stop for 150 ms before it asks to return.
A machine that is too slow for good tries the stream again every 16 s, and falls behind each time.

The engine, the download of snapshots and the mending still choose their peers in three ways.
