# Two stalls at a pilot's end

**Result.** Two of 4,000 new seeds of the simulator stalled for good at a switch out of `raft`. One was the product's fault, and one the simulator's. After both mends,
all 4,000 pass. In each, the epoch's last certificate had formed and was then lost in a power cut.

| Seed | Cause | Mend |
|---|---|---|
| 99001291, found by [the ninth check](../checks/the-ninth-check.md) | A liar had given two validators a log of a high term. The certified chain passed it, but they kept it, since it ranked higher | A log that reaches no further than the certified chain is dropped. Without a liar no such log ranks higher, so nothing else changes |
| 99002987 | Making the certificate again needed a liar's seal. The suite lets liars rest for that, but this kind went on dropping the votes that it heard | It rests too |

**Mended later.** Nine liars that withheld their seals could keep a lost certificate from being made again, and so could one with a false log that reached beyond the certified chain.
A second reader found that, and the simulator's mend sound. Now [nobody acts on that certificate before it is on disk](a-pilots-last-certificate-was-not-synced.md).
