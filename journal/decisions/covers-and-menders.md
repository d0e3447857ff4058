# Covers and menders

**Result.** With routers alone, a calm validator receives 1.10 bytes of frames for each byte that is dealt, where it received 1.33, and the busiest sends 1.41 and not 1.71.
**Missed:** the dealers still send 1.3 times as much as the median validator, and liars that starve exactly sixteen others still fill a line.

## The problem

On 49 machines every packet passes a tunnel that carries 35 to 42 MB/s, and [the night](../measurements/the-night-with-credit-and-stages.md) filled those to between 70 and 100%.
We split three of its calm runs by validator. These are the median validator's figures in the run that had flat dealing switched off, at about 104,000 lines a second.

| What it received | MB/s | Bytes a line | Datagrams a second | Known by |
|---|---|---|---|---|
| The parcels' contents | 15.6 | 150 | 13,400 | Packing synthetic batches |
| Those pieces' labels, signatures and paths, at 237 bytes each | 3.2 | 31 | | Arithmetic |
| Their datagrams' numbers, stamps and ciphers, at 31 bytes each | 0.4 | 4 | | Arithmetic |
| Spare pieces | 4.1 | 39 | 2,900 | The validators' counter |
| Votes, quorums, heartbeats, probes, receipts and part-filled pieces | 1.2 | 11 | 3,200 | The remainder. A validator that relayed nothing sent 0.7 MB/s in 2,100 to 2,700. |
| In all | 24.5 | 235 | 19,500 | The validators' counters |

With flat dealing on, spare pieces took 6.7 MB/s. Yet the median validator had asked for only about 15 parcels in 20 s. We infer a few pauses, each of which made everybody ask, and so multiplied the origin's time of flat dealing by four.

The busiest senders were always the relays at a busy origin's site, of which only seven served. Each sent 9/7 of what it received, and dealt to five circles besides, reserve included.

## The options for the wrappers

| Option | Of a packet | Verdict |
|---|---|---|
| A signature and a Merkle path in each piece | 17% | Kept for parcels of up to 32 KiB, where a further packet would cost as much, and for wire version 8 |
| Pieces of several packets | 2 to 9% | Not built. One lost packet takes the whole piece. |
| No check until the parcel is rebuilt | 3% | Not built. One forging relay spoils every parcel, and nobody can tell which it is. |
| **Bare pieces, and a signed list of short tags that travels beside them** | 3%, and 1.5% for the lists | Kept |

An [earlier entry](../measurements/the-nights-roofline.md) had set the list aside, since no piece can be passed on before it has come. But it leaves first on the same links, so on a calm night nothing waits.
A relay has it from its own dealers, and anybody else from three relays. One that has half of a parcel and no list asks a validator that has sent it a piece.

Tags have 8 bytes, so that one packet holds those of any batch. They guard only against spoiling, and the hash of the whole contents guards against forgery.

## What each change gains

`routing/night_tests.rs` counts these with routers alone: 15 MB/s of parcels among 49, on lines of 40 MB/s. Each cell has the median and the longest time until a quorum holds a parcel, in ms, and then what the mean validator receives and the busiest one sends for each byte dealt.

| | Before | After |
|---|---|---|
| Calm | 58 / 76; 1.33; 1.71 | 57 / 75; **1.10; 1.41** |
| 1% loss | 58 / 76; 1.32; 1.68 | 57 / 77; 1.09; 1.40 |
| Sixteen lose a third of their time | 66 / 89; 1.45; 1.87 | 65 / 91; 1.15; 1.48 |
| Sixteen are 35 ms late | 117 / 125; 1.70; 2.17 | 118 / **149**; 1.32; 1.68 |
| Sixteen are silent | 155 / 176; 1.31; 2.24 | 155 / 169; 1.16; 2.21 |
| Silent and begging | 156 / 203; 1.33; 2.27 | 155 / 164; 1.15; 2.23 |
| Sixteen starve sixteen others | 246 / lost; 1.74; 2.45 | 209 / lost; 1.54; **2.60** |
| The same, as most of two sites | 212 / lost; 1.31; 1.79 | 273 / 359; 1.09; 1.51 |

Of the calm 1.10, the needed pieces are 1.01, spare ones 0.08 and covers 0.015. An origin does not receive its own parcels, which lowers all three by a fiftieth.
In flat dealing the median validator sends 1.71. The busiest is the origin, since it gives everybody a cover.

| Change | Gain by itself |
|---|---|
| Covers | A packet holds 1,360 bytes of contents and not 1,163. A piece takes 2 short hashes beyond its strips, and not 9. |
| The first tier has 2 or 3 spare pieces, and not 4 | About 2% by arithmetic |
| A reserve of 28% and not 45% | With covers, an origin sends under 1.5 times its batches and not 1.84. A dealer deals a quarter less. |
| A relay whose circle already has enough sends a stub in place of a late piece | A late dealer's pieces cost one hop and not two. Without the stub, the relay would be blamed. |
| Flat dealing grows longer only after a relapse within 2 s | Three pauses of an origin cost 3 s of it and not 21 |
| Only two menders answer for a parcel | A beggar gets two copies from the whole network, and not one from each peer. The choice of helpers went, and so did the plea for flat dealing by a validator that beggars overrun, which nine of them could cause. |
| The wait before asking follows how long parcels have really taken | Needless reserves no longer add 240 ms to it |

## What it costs

- The thinner reserve covers two late validators on a circle's way and not three, which shows in the row for late relays.
- A starved validator cannot look for better helpers. If both of its menders lie, it fetches the batch whole.
- A false bare piece convicts nobody, since its author may have signed two covers. Its relays are blamed as for a lost one.
- Liars that fail the circles only every 3 s keep flat dealing short, and so delay about 200 ms of batches each time.

## Not built

- **Dealers at a second site** would even out the senders. But every parcel needs nearly all of its pieces, so each would wait for that detour, which is 10 ms at best.
- **Flat dealing at nine complaints** would answer liars that starve sixteen. It would also let nine slow machines cost everybody 40 ms and half as many bytes again.
- **Shorter labels** would save 1 to 2%.
- **Pacing a relay's bursts.** A burst is now about 45 packets, which a line passes in under 2 ms.
