# Votes share packets when no quorum waits for them

**Problem.** On 49 separate machines the p99 was 221, 220 and 262 ms against a floor of 179, and a validator used 1.2 cores,
most of it by the packet. Each pair of validators exchanged 250 votes a second. Working the round trips through by hand
showed that, of the 25 pairs of regions, only 8 carry a vote that completes a quorum. The other votes come at least 11 ms
early or late.

**Options.**

1. *Write from another thread.* It moves the cost and saves none. Not built.
2. *Gather each region's votes at a relay.* Two more hops, and a relay to distrust. Not built.
3. *Hold votes by their measured margin.* The margin then includes the holding, so the loop feeds on itself. Not built.
4. *Hold votes by a timetable worked out from distances* (47f9fac). Each validator sends three numbers with its heartbeats.

With option 4 the leader also leaves near senders' batches for up to 16 ms. Otherwise London's votes, on which Frankfurt's
receipts depend, wait for the slowest of some 25 batches that are themselves waiting for a packet.

**Measured.** 49 validators, 20,000 transfers/s, seed 5, whose busiest member is in Frankfurt. One run of 12 or 15 s a cell.

| | p50 / p99, ms | Cores each | TCP segments/s each |
|---|---|---|---|
| One machine, pace 16 ms, no vote waits | 201 / 239 | 0.57 | 8,398 |
| The same, waiting up to 16 ms | 199 / 224 | 0.54 | 5,348 |
| The same, up to 32 ms | 202 / 227 | 0.55 | 5,162 |
| Separate machines, 0.1.0 (one region's record is missing) | 187 / 224 | 0.72 | 51,263 |
| Separate machines, 82f0fe4, with the [slower pace](pacing.md) too | 191 / 208 | 0.55 | 20,358 |

Segments on separate machines include the tunnels' own. The one-machine runs had scheduling priority. In the last run, one
client's check was still going when the network was wiped for the next, and reported the new chain's blocks as wrong.

**Cost.** Near members wait longer: New York's median rose from 130 to 155 ms, and Chicago's from 146 to 170. With 16 silent,
or liars who send timetables but no votes, a needed vote may wait 16 ms in each wave. HotStuff gains nothing.

**What failed.**

- The longest wait first grew with the pace, to 64 ms. With 49 validators on 11 saturated machines, proposal to certificate
  then took 144 ms against 112 without waiting: under queueing, "late" votes are needed after all. It is now fixed at 16.
- At the old pace, waiting votes gave nothing on one machine (243 ms either way). The pace rose to use the freed cores.
- Another 32-core machine, which ran nothing else, lacks AVX-512 IFMA and was saturated at 5,000/s. Alternating runs gave 1,171, 569 and 402 ms before and
  612, 388 and 368 after. The machine itself was speeding up, so that shows no more than that nothing got worse.

## The slow seconds

One 60 s run of three then gave 300 ms, beside 211 and 204. Its first 12 s stood about one round trip too high. Its busiest
member's machine also ran a client, and resent 1.7 packets a second where others resent almost none.

TCP's window counts packets, however small. A busy link here has 30 or 40 in flight. After a loss on a quiet link CUBIC
regrows the window slowly, and meanwhile the link spends it in a burst and waits a round trip. So small writes are now spaced
by the round trip over the window, which the kernel reports. The same seed and placement then gave Frankfurt 222 ms over 12 s.
That is one run, and the loss may not have recurred in it: the cause is inferred, not shown.

## The busiest member's packets

On 49 separate machines, ea00012 gave 240, 226 and 222 ms, so one run missed the target of 230. The busiest member's validator sent
58,000 to 66,000 segments a second, against a median of 20,000. Its batches often passed 4 KiB, and one such batch ended all sharing
on that link for a second.

With the limit at 16 KiB (6d335cd) it sent 43,000 to 47,000, and the next three runs gave 229, 221 and 219 ms. The count of segments is
clear. The p99s overlap, so the gain in time is not shown.
