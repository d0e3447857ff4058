# Room for parcels, and two storms at the leader

**Result.** Three faults made a calm night collapse on machines that lose much of their time. With all three mended, such a night usually holds, but [not always](../measurements/the-night-with-slack.md).

**Problem.** On 49 machines of which about twenty lost over two of their eight cores, this release committed 43,000 to 73,000 writes a second, and 0.8.0 at least 97,000. The processors were half idle and the lines half empty. Neither the simulator's rough night nor one machine had shown these causes.

## The leader asked seventeen holders for each batch

In the second and third seconds of three calm runs, the leader received 44 to 61 MB/s, of which 19 to 43 were copies that it already had. Its line was a little late, so a quorum reported the busy origins' batches. It then asked 17 holders for each, four times a second, and a batch has 125 KB. Those copies kept its line late.
The reports' means begin after the warm-up, so they had hidden this.

For a batch over 16 KiB it now asks one holder, then three, and only then 17, each after the last have had their time. It does not carry such a batch again if a quorum holds it. In the next two runs those copies were at most 2 MB/s in the first ten seconds. **That alone gained no throughput.**
Its first form let a liar depose an honest leader with one withheld batch, which [a check](../checks/lies-against-covers-bundles-and-patience.md) found and mended.

## Everybody fetched from the leader

In each stall the leader sent 24 to 44 MB/s, and everybody else 5 to 10. It had proposed batches that few others had, and each of 48 asked it for a copy. Now it deals such a batch once, as soon as more have asked than can lie.
Its gain by itself is not known: the four runs that first had it, and no more room, ranged from a p99 of 526 ms to a collapse.

## Validators forgot parcels that were still arriving

Counters in a trial build showed why so many lacked those batches. A healthy validator dropped 60 to 230 parcels a second for want of room, up to 39 of them unfinished, and then threw away 3,000 pieces a second that came for them. No metric counted that.
All authors shared 16 MiB. In 0.8.0 that held about a second of the night. The coder's jobs and the table of holds had since been charged to the same room, which left under half a second, and a parcel that is dealt flat through slow relays takes longer.
Fetching then made origins look like withholders, the leader carried their load, and its line became the limit.

| Option | Verdict |
|---|---|
| Raise the least room | A configured cap of 256 MiB would be refused. |
| Drop finished parcels before unfinished ones | It needs no memory. But a liar's unfinished parcels would push out what honest relays need for repairs, and a dropped parcel's late pieces would look new. Not built. |
| **32 MiB more, where the cap has it** | Chosen. It comes out of the clients' part, which falls from 120 to 88 MiB, so the default cap and the peers' shares stay. |

A validator whose cap is configured at 288 MiB or less keeps the small room, and with it this weakness.

## Wrong guesses

Each of these cost a run, and none ended the collapse: that acceptances which cite holds could not be read; that flat dealing was to blame; that the reserve was, as against the parity of 0.8.0; that laggards which leave the stream were; and that the reads were.
Without flat dealing it was no better, since the quorum then lacked data. Runs with different seeds also have different busy members, and whether those are robbed matters more than most changes. So later runs name them.
The counters should have come first. `room-for-parcels-counters.patch` has them, with the switches.
