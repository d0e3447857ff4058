# The baseline

The first version that settled transfers on 49 validators is **a45639c**. Later versions are timed against it with the
same `testnet` and `bench` commands.

| Set-up, `pbft`, 20,000 transfers/s for 15 s | p50, ms | p99, ms |
|---|---|---|
| 49 separate machines, reference round trips, three runs | 188, 176, 192 | 252, 232, 232 |
| All on one 32-core machine with `--wan`, beside a build, one run | 378 | 539 |

On one machine it was ready in 4 s with 2 million accounts, took 0.4 core and 230 MB a validator, and filled blocks to
2,000 transfers. No answer was wrong or missing in any of these runs.

It already sealed with the last vote, because the interface was designed for that from the start. So it is a quick
baseline, and most later work went into the tail, into faults and into HotStuff.
