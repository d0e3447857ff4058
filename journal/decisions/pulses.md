# Pulses: leaving a frozen validator while the network is stalled

**Problem.** On 49 machines with the leader frozen, the slowest transfer took 682 ms, but only 539 for members whose own
validator ran. With the leader's region frozen it was 1,163 against 659. [The client](client-failover.md) waited for twice the
normal wait, and then for a rationed copy to win. In a stall no copy wins, and in a frozen region the best stand-ins are frozen too.

**Options**, weighed on paper.

1. Less patience or more tokens. A stall would then copy everything at every client.
2. The client pings. Pings queue behind its own uploads, and its HTTP/2 library would send them on idle streams too.
3. Pulses for everybody. Clients of 0.4.0 take any message for progress, and would wait longer on a validator that is cut off.
4. Pulses that a stream asks for, and a call to six other validators when they stop.

**Choice.** The fourth. The call shows that the silence is not the client's own pause or line, and finds a live stand-in, since
the first to reply takes the load. It is an empty stream that ends at once, so it holds no place at a validator. A silent stream is then treated as a broken one,
which needed no new rule. The older rules stay, for a validator that pulses and does not answer.

Pulses come every 25 ms and not 50, because TCP finds a lost one only when the next arrives.

## Measurements

Sixteen validators with `wan5.toml` at 5,000 transfers/s, of which 1,000 went to the frozen ones, from a client for each. Runs
alternated, and "before" is the same binary without `Lookout`. The machine's 32 cores had a load of 50 to 125, so compare
within a row. The leader was in San Francisco in every run. Times are the slowest transfer in ms, as a median and range.

| Frozen | Runs | Its clients: before | After | The others: before; after | Its clients' copies | The others' copies |
|---|---|---|---|---|---|---|
| The leader | 6 | 1,188 (1,090–1,503) | 899 (819–1,163) | 844; 833 | 1,294; 966 | 920; 1,426 |
| Another validator | 6 | 903 (602–3,359) | 595 (549–799) | 516; 447 | 823; 398 | 19; 111 |
| The leader's region | 3 | 1,047 (897–1,167) | 780 (764–928) | 838; 786 | 1,453; 832 | 711; 1,215 |

The others send more copies in a stall, probably because a rationed copy that goes to the frozen validator now moves on.

With no fault, no validator was wrongly left. But 15 runs of each gave a median p50 and p99 of 213 / 300 before and 231 / 333 after, and
two further series leaned the same way. The p50s ranged from 163 to 313 with the machine's load. Two clients that ran at once, one with pulses and
one without, had the same p50 to 1 ms in four runs, and the gateways used no more processor time with pulses. A small cost on a starved machine
is not ruled out.

At 1,000 transfers/s to one validator that freezes, Python's slowest took 862 to 885 ms before and 555 to 565 after. Rust's took 467 to 484.

**Bad lines.** Ten validators, with the client's real TCP and TLS connections through a tun device. One run of each:

| Line | Transfers | Copies: before; after | Validators wrongly left |
|---|---|---|---|
| 1% and 5% loss, 20 ms round trip | 11,000 each | 5 and 0; 0 and 0 | 0 |
| 5% loss, 80 ms | 16,000 | 322; 0 | 0 |
| 5% loss, 2 ms, at 100 a second | 1,300 | 5; 44 | 1 |
| The same at 5 a second | 80 | 3; 6 | 2 |
| 1 Mbit/s with 1% loss; 300 kbit/s | 1,300; 250 | None | 0 |
| 1 Mbit/s, offered more than it carries | 1,750 | 8,162; 5,774 | 1 |
| The client is stopped four times, for 0.2 to 0.8 s | 9,000 | 562; 533 | 0 |

With a freeze on the lossy 20 ms line, the silence was found after 168 ms. The slowest transfer went from 952 to 862 ms at 5% loss, but
from 696 to 1,098 at 1%, in a run whose median was also 120 ms higher.

## Cost, and what is left

A false alarm copies what one stream has outstanding, and doubles the allowed silence for 15 s. A liar can be the first to reply to the call, and
then costs the older rules' wait. A validator that froze before its stream's first pulse is also left to those rules.

A copy is [ordered again](answering-clients.md) even if the original is final, so a freeze costs two normal waits and the silence.
Answering such copies at intake would shorten that when the chain goes on, but not in a stall.
