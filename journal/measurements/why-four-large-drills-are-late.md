# Why four large drills are late

On a quiet machine of 32 cores, release 0.7.0 passed 20 of the 24 drills of `scripts/drills.sh full/`. These four broke only limits on time. They are still open.

| Drill | Seed | What broke under 0.7.0 |
|---|---|---|
| `full/pbft-crashes` | 2973860217 | 355 transfers waited too long, such as 13.8 s against a limit of 10 |
| `full/pbft-mix` | 3441472144 | Two transfers waited 10.0 s, and the median was 4 s |
| `full/switches-16-down` | 4127140920 | Eight validators voted up to 16.7 s after the last fault, against 10 |
| `full/hotstuff-liars-scheming` | 1865468476 | The steady p99 was 2,167 ms, against 1,000 |

## The trace

All four ran unchanged on commit 802b55a2, and all failed. Builds shared the machine, so those runs compare with nothing. The two `pbft` drills broke only `progress`. The other two collapsed under a load average of over 100,
and `switches-16-down` did not reach its end.

`pbft-crashes` then ran once more at a high priority, while we read its processes' processor time each second. Its longest wait was 13.2 s.

| Seconds | What happened | Committed a second | Cores that validators used |
|---|---|---|---|
| 17 to 18 | All 49 voted | 23,000 | 22 |
| 20 to 26 | 17 were down, and 140,000 transfers piled up | None | 6 |
| 28 to 32 | A bare quorum voted, while 16 started and caught up | 10,000 to 19,000 | 22 to 24 |
| 36 to 42 | All were killed, and started together | Almost none | Up to 25 |
| 49 to 54 | All voted, and the load had ended | 28,000 to 36,000 | 23 to 24 |

Each validator checks every transfer, and has half a core. So the machine carries about 30,000 transfers a second, of which the load takes 20,000, and the validators that start use the same cores.
The first outage's backlog is still there when the second begins. The waits are that backlog divided by what the machine has to spare.

## What we tried

We suspected the windows of admission. `end_outage` spares them only one second of an outage, so a longer one might leave them narrow. The simulator did not bear that out:

```sh no-run
cargo run --release -p switchyard-sim --example load -- --protocol pbft --cores 0.55 --zipf --every 1 \
  --freeze --thaw 6 --victims 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16 20000x4,50000x16
```

In the second second after an outage of six, it committed 24,272 transfers, and from then on 24,000 to 32,000 with its cores full. Wider windows had little to gain, so we left them alone.

What is left is to make a transfer or a start cheaper, which is work on speed, and which we did not attempt. On separate machines a start takes no processor from the others.

## What is not known

Only `pbft-crashes` was traced with its processor time. The record of `pbft-mix` has the same shape. That `switches-16-down` and `hotstuff-liars-scheming` have the same cause is a guess.
