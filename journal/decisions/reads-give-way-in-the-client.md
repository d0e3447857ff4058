# Reads give way in the client

**Result.** A client that reads little is no longer refused. Reads now also slow down when payments are held up.
**A flood on a full line still raises the payments' p99 two to six times, and a restart of 16 validators still gives waits of over 10 s.**

## A light reader that got `busy`

`small/raft-banking-recoveries` broke `progress` with the seed 1092012919. A trace showed three echoes that were 20 to 73 ms late while the validators recovered.
The [pace](a-pace-for-reads.md) then fell from 2,000 items a second to 234, and each new read displaced two of those that were waiting.

The least rate is now 1,000 in place of 100. Waiting reads are displaced only while new ones ask for over half the rate, and a read that has begun is not refused.
The drill kept every promise in both runs with that seed since.

Our first version gave that rate to each of `bench`'s four reading clients, which together filled a line of 40 Mbit/s. A flood then gave a p99 of 3,416 ms. So separate clients now divide it.

## Payments that are held up

With an MTU of 1,500, one flood kept the line full until the run ended. Its own queue was short, so the reads' echoes were probably on time, while the receipts waited in their validator's socket.
Now an echo also follows the payments while reads are heavy. Two late ones halve the rate of all clients made by `separate`. So does a payment that waits for a place, or whose timer is 100 ms late.
We did not give those clients one pace, since a starved thread that held its turn would stop the reads of all.

The runs are of `scripts/known-issues/reads_on_a_full_line.py` with `MTU=1500`, on ten cores of a busy machine. Those with `RATE=50000` had three writing and two reading threads.

| Case | Writes' p99 before, in ms | After |
|---|---|---|
| `flood` | 1,286 | 991; 1,253 |
| `flood`, in turn, beside a compiler that took the readers' processor time | 376; 916; 332 | 784; 846; 398 |
| `loss` with `RATE=50000` and 200 Mbit/s, without the new echo | 2,630 | 2,621 |
| `calm` with `RATE=50000` and `bench` on one core, without the new echo | 253 | 264 |

In the first row, the median fell from 494 to 208 and 224, and the receipts in the flood rose from 3,400 a second to the 4,000 that were offered. In the third, the line was no longer full all the time.
The longest waits mostly come in a flood's first two seconds, since the pace allows twice the usual rate at once. Less headroom is the next thing to try.

## A backlog that scattered

After 16 of 49 separate machines had restarted at the night's load, all 33 others took submissions, and together they said `busy` about 30,000 times a second. The p99 stayed near 7 s for 35 s.
By reading, there are two causes in the client. A submission that the stand-in refused went to any validator. And a stand-in with a backlog was replaced every 2 s, since a rival's single submission is always quicker.

In 5d2abd11, a submission stayed for up to 2 s with a stand-in that gave receipts, and the stand-in's term was 10 s while submissions waited for places. The table's runs include that.
Ten local validators worked off such a backlog within 3 s, with it or without it. On 49 other machines, without the new echo, the restart then gave a p99 of 13,959 ms, and the flood 2,085.
Those machines were noisier, with 549 and 1,270 in the calm night, and no other build ran beside it. A fault in the replay left the answers unchecked.

So no run showed a gain, while a lying stand-in could add 2 s to a busy client's payments. **We removed it again.**

## Fewer requests

Shared reads now leave four times in a round trip, and not eight. In one pair of calm runs with `RATE=50000`, the client received 9.3 MB a second in place of 9.8.
On one core it answered 30,300 reads a second in place of 23,500. The client's profile is flat otherwise.
