# One stand-in for a busy member

> Superseded in part by [A pace for reads](a-pace-for-reads.md).

**Problem.** [The night on separate machines](../measurements/the-night-on-separate-machines.md) collapsed when a busy member's validator was slow. The client picked a validator by chance for each
submission that it had to send elsewhere. So 40,000 a second came in small batches from dozens of origins, the leader had to carry them, and the client checked each block's proof on dozens of streams.

**Result.** All the submissions that a validator does not take now go to one near stand-in, whose window opens at once. Separate machines then showed a second collapse, in the client itself.

## The client

| Choice | Reason |
|---|---|
| A busy client measures its distance to every validator once a minute | It knew nothing of the others, so a stand-in was as likely to be across an ocean. The calls also leave connections open. A light client calls nobody, or a dead validator would set off a storm of handshakes. |
| The stand-in is the next by number among the best | A member runs several clients, and they should agree without talking. From the fourth stand-in on it is drawn by chance, so that liars cannot line up. |
| What gets `busy` goes to the stand-in first | A slow validator's overflow scattered just as a dead one's load did |
| A spare copy goes to a rival with each probe | A stand-in that keeps its office could otherwise answer ever later, since the client's patience follows its waits |
| The load returns after four good probes | A validator that has been relieved answers one at once |
| A slow validator sets `slow` in its answers | Refusing would lock out clients that can reach no other. A busy origin with half of its time stolen did not trail enough to refuse, yet the simulated p99 was 310 to 441 ms in place of 196. |
| Reads spread over the near validators | A stand-in must prove what the member's own validator is believed on, and that is too much for one |

We did not let the client compare its own validator with rivals all the time. Where clients are equally near to all validators, as in a test on one machine, every load would move to the leader's site.

## The window

One stand-in made things worse at first, because a window grows only with what commits. Scattered submissions had used many windows at once.

The simulated runs are `load --cores 8 --mbit 5000 --tagged --busy 38,39 --fail-over --victims 38 --freeze` at 100,000 a second, with one seed.

| | Slowest transfer, in ms |
|---|---|
| One stand-in | 961 |
| The same, with all of San Francisco frozen instead | 946 |
| Every window gains 120 ms of the load once a busy origin's large batches stop | 554 |

That rule missed a member whose batches are small. Real processes showed it: seven validators 80 ms apart took 6,000 transfers a second, and the one with 80% of them was frozen. They shared four cores of a
machine that was very busy, so only large differences count.

| | p99 / slowest, in ms |
|---|---|
| Scattered | 423 / 526; 452 / 539 |
| One stand-in, with that rule | 596 / 770 |
| **One stand-in. Every window gains half a second of the load of the busiest origin that is silent or slow.** | 444 / 516; 388 / 482 |

An origin also keeps room for clients that have left it, for as long as its leases last. That part has not been timed.

## Why an honest origin was quarantined

The simulator showed it with ten robbed machines and `--packet-us 14`. Late relays held up the batches of a stand-in, and 26 validators named it as a withholder within 0.4 s. All of them were blaming
relays at the time. But that excused only busy origins, and a stand-in is not busy until a megabyte of its batches has committed. Now all other origins share one such excuse.
The runs since, with `--packet-us 10`, named nobody, but that very run was not repeated.

Reading showed two more ways. A busy origin had no excuse for its own pauses, since no relay is blamed for those. And a laggard, which fetches without waiting for pieces, named the origins of what it fetched.
Names last for 10 s, so separate mishaps add up. We do not know which of the three it was on the real machines.

**Cost.** A busy liar can withhold for 3 s, and then for 1% of the time, without accomplices among the relays. It could already do so with them.

## A client that is late itself

On 49 separate machines the build with all of the above but the last rule for windows met the targets for a frozen region, with a slowest transfer of 774 ms. But the busy clients collapsed in a flood of reads, and after
16 validators restarted. They waited 11 s, and never recovered. Every validator's thread for reading the ledger had four to ten times its usual work, while one healthy home validator still seemed to take most of its member's writes.
So we infer that the reads had scattered, and that their proofs took the clients' processors.

| Mend | Cost |
|---|---|
| A copy of a busy client's read takes 16 tokens, and so does leaving a validator that says `busy`. One such read holds up to 256 calls, so the old ration covered the whole load. | A liar that says `busy` delays reads by 2 s |
| A validator that is working through such reads is suspected only if it trails by a second | Reads stay longer with a validator that lags |
| A busy client allows 24 times the lateness of its own timers, up to 2 s, before it copies or blames | A liar can delay such a client by that much more |
| `bench` reads at a lower priority than it writes | |

Tests with fakes show the first and the third. The collapse itself was not reproduced. Among four validators, a `bench` on one core that was stopped for 1.5 s recovered both with and without these mends.
[A pace for reads](a-pace-for-reads.md) has since replaced the first three.

## If the load scatters even so

The simulated network carries 100,000 a second from ten even origins at a p50 / p99 of 147 / 187 ms, and from all 49 at 149 / 188. Its lines had 5 Gbit/s.

## Left open

- While a member's validator is away, all its reads need proofs. At 80,000 a second that may fill the client's line. It has not been measured.
- The simulator's client is a model of these rules, and not the client itself. It has no processor, and it sends no copies of what is merely slow.
