# CUBIC on clean links, BBR on lossy ones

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

**Choice.** CUBIC for a clean link. No test on one machine could have shown this, as the delay there is added above TCP.

**What that trial hid.** Those machines allow packets of 60,000 bytes, which flatters CUBIC under loss. With 1,500-byte
packets and 1% loss, CUBIC's window was 6 to 24 packets and a network of 12 carried 3,831 of 13,000 transfers/s. BBR carried
them all. So a link changes to BBR while it is seen to lose packets. [A second path](a-second-path.md) has the method,
and deals with the delay that loss adds under either algorithm.

**Cost.** An unprivileged process may use BBR only where the system allows it. Elsewhere the validator warns and stays on CUBIC.
