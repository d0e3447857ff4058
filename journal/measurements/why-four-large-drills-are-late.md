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

## Why eight validators vote late in `switches-16-down`

This is from the record of one run of commit 2de215ea on a quiet machine. **The eight are short of processor time.** They were down from 3.3 s to 54.4 s, and voted 11.5 to 15.3 s later.

| Part | Time |
|---|---|
| Starting, and opening the disk | 1.0 to 1.7 s |
| Fetching, storing and executing about 3,580 blocks with 1.06 million transfers | 10.4 to 13.6 s |
| Of that, samples in which a validator committed nothing | 1.8 to 3.1 s |

The drill and its validators used 28 to 31 of the 32 cores all that time, against about 22 in a second with 33 validators. So sixteen that returned shared some nine cores, and eight of those had their own logs to replay and then the whole load to check.
The late eight caught up at 80,000 to 100,000 transfers a second, and at over 200,000 in their best quarter seconds.

- **No snapshot was missed.** No validator's log names one, and a laggard asks for one only from 10,000 blocks behind.
- **Three pauses of 0.3 to 0.8 s are meant.** Each comes at the start of an epoch of `raft`, where a laggard first follows the proposals to the epoch's end. That spares it the signatures of some 200,000 transfers each time.
- **Up to two more were not traced.** They took up to 0.8 s each, near heights 343 and 580, while the other eight were starting.

Without any of these pauses, six of the eight would still have been late, even if the full machine had had cores for the time gained. We changed nothing.

## Why `hotstuff-liars-scheming` stays slow with idle cores

This is from one such run too. **The backlog waits in the drill's client, and not in the validators.**

Rounds ran at about 7.7 a second before the backlog and 7.2 a second during it, and only two were lost after the fifteenth second. A round makes one block unless it has over 2,000 transfers, so few blocks a second are usual here.
But the blocks were nearly empty. Those from 31 to 34 s mostly held 100 to 1,200 transfers, although over 40,000 waited and one proposal had taken 9,500 before.

Three rounds of 0.4 to 0.7 s, from 13.4 to 15.2 s, made validators say `busy`. From 20 s on, the payments of all members waited equally long, to within a tenth, as they do in one queue.
The drill sends everything through one client. At about 17 s its backlog passed the 25,000 from which new submissions queue too, and the blocks shrank just then. Its window [stayed near its floor](../bugs/a-client-that-stays-throttled.md).

## What is not known

`pbft-mix` was not traced. Its record has the same shape as that of `pbft-crashes`.

## Six drills under a late build of 0.9.0, on a crowded machine

Commit 066a1598 ran six of the 24 once each, unchanged, at real-time priority on 28 cores of a Xeon whose load average was 75 to 230. Five broke `progress`, and none broke another promise.

| Drill | p50 / p99 in ms | Limits on time |
|---|---|---|
| `pbft-leader` | 378 / 1,064 | Kept |
| `panel-leader` | 556 / 1,739 | Broken, by waits of 2.0 s |
| `panel-silence` | 1,390 / 5,983 | Broken |
| `pbft-liars-scheming` | 3,394 / 7,171 | Broken |
| `panel-liars-scheming` | 8,347 / 20,015 | Broken |
| `switches` | 3,362 / 44,762 | Broken |

Release 0.8.0 then ran `panel-leader` with the same seed and had 7,106 / 9,723, and an earlier build of 0.9.0 had 3,152 / 10,252. The load average was about 500 by then.
So these runs show neither a gain nor a loss, and none was traced. They must be repeated on a quiet machine.

## A large drill on a crowded machine

Five of six large drills once broke `progress` beside other work, and their records were not kept. So we ran `full/panel-leader` (seed 411120900, an early build of 0.9.0) at the lowest priority beside builds, and read the scheduler's counters.
It broke only `progress`, with a median wait of 8.4 s. **That was the machine.** The validators got 8 to 12 cores of the 22 that they need, while about 110 of their threads were waiting for one.
Transfers were 2 s late before the first fault. The view changed twice for two faults, receipts never paused for a second, and every transfer got its receipt. This does not show that the drill passes on a quiet machine.
