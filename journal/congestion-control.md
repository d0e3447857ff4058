# CUBIC, not BBR, between validators

**Problem.** The first run on 49 separate machines had a good median and a poor tail: Frankfurt's clients saw a p50 of
211 ms and a p99 of 276 ms, though processors, disks and signature checks were all quick.

**Guess.** The links used BBR, chosen on paper because it keeps its rate under random loss. But every 10 s BBR holds a
connection to four packets in flight for 200 ms, to measure the round trip. A link here carries over a hundred small
packets a second, so across an ocean it needs many more than four.

**Trial.** One build, with only the algorithm changed; 20,000 transfers/s for 15 s, one run each, different seeds.
Each cell is the p99 of one region's clients, in ms.

| | New York | London | Chicago | Frankfurt | San Francisco |
|---|---|---|---|---|---|
| BBR | 194 | 257 | 208 | 276 | 259 |
| CUBIC | 157 | 218 | 186 | 229 | 205 |
| BBR, 1% loss | 269 | 391 | 290 | 421 | 375 |
| CUBIC, 1% loss | 263 | 392 | 285 | 433 | 382 |

**Choice.** CUBIC. No test on one machine could have shown this, as the delay there is added above TCP.

**Cost and what is untested.** These machines allow packets of 60,000 bytes, which flatters CUBIC under loss. With
1,500-byte packets and 1% loss, it may not carry a busy member's batches. Changing to BBR once a link is seen to lose
packets should serve both cases; it was not built.

Under loss the *median* rises by 100 ms with either algorithm. A follower gets thousands of batch packets a second and
votes in order, so it is nearly always waiting for one to be sent again. Repeating votes by a second path would not
help with that, and QUIC's independent streams would not bring a lost batch sooner. Sending batches with redundancy
might. None of the three was built, so this is reasoning, not measurement.
