# The night on separate machines

**Result.** The night first collapsed on 49 machines, with a p99 of 10 s. Now it mostly holds its rates, with a p99 of 265 to 330 ms.
**The target of 230 ms is missed, and the worst run is still a collapse.** Of six runs of the last two builds, the two with members 38 and 39 as the
busy ones had 969 and 7,274 ms. The main cause was that the slowest machines led, sat on the panel and relayed.

## The questions

One machine of 32 cores carries about 10,000 transfers a second among 49 validators, which is a tenth of the night. Its parts have been measured alone: the
routing in the simulator, and one validator's stages, reads and state on a few cores. That leaves questions which only separate machines can answer.

1. Do machines with packets of 1,500 bytes carry the night's bytes at all, and which thread or line fills first? Each validator gets the same bytes
   however many there are, so 15 validators and five clients are enough to ask this.
2. If they do, what is the p99 among 49, and is the reference load as quick as under 0.6.0?
3. Which waits do a few slow machines set for everybody? Fifteen validators cannot answer that. Their sites have three members, so parity
   covers no relay at all, and their batches are a third of the size. It takes sites of ten, and so 49 validators.

## The machines

Each validator and each of five clients had a virtual machine of 8 cores, with the round trips of `wan5.toml` and packets of 1,500 bytes. Traffic went through
tunnels that use the machines' own cores. At any time about a fifth of the machines had 1.5 to 4 cores stolen by their hosts, and which ones changed from minute to minute.
**Every figure is one run of 8 to 15 s after 5 s of warm-up, unless it says otherwise, so small differences mean nothing.** The load leaps from nothing
to its full rate. `bench` said that it fell behind its schedule in every run of the whole night, and the waits include that. No answer that was checked was wrong.
Builds after 9977206a were made without link-time optimisation. Times are in ms.

A bare stream of full datagrams among 49 machines shows what the tunnels add to a round trip. The ranges are over 13 of the senders.

| Datagrams a second, each way | Arrived | Added at the median | Added at the p99 |
|---|---|---|---|
| 2,000 | About all | 0.4 to 1.5 | 13 to 21 |
| 22,000, as in the night | About all | 1 to 12 | 91 to 127 |
| 45,000 | 98.5% | 3 to 62 | 360 to 900 |

So most machines carry the night's bytes, and a few barely do, even with nothing else to do.

## Every run of the night

Members 3 and 38 are in Frankfurt, 4 and 39 in San Francisco, 0 in New York and 1 in London.

| | Busy | Receipts a second | p50 / p99 |
|---|---|---|---|
| **15 validators, 9977206a** | 3, 4 | 65,500 | 6,046 / 10,387 |
| Without reads | 3, 4 | 106,300 | 281 / 1,225 |
| Half the rate | 3, 4 | 49,600 | 205 / 501 |
| Plain transfers on 2 million accounts, without reads | 3, 4 | 100,600 | 214 / 334 |
| Nearer members. The check did not finish. | 0, 1 | 103,400 | 380 / 1,368 |
| **49 validators, 9977206a** | 3, 4 | 80,200 | 1,102 / 10,650 |
| Traced. Too little time was left to save all clients' figures, so these are the origins' own. | 3, 4 | – | Up to 4,300 |
| The same, with quicker dealing, a slower pace and more patience for pieces | 3, 4 | – | Up to 1,800 |
| **49 other machines**, with fewer thread pools from here on. Slow machines are not spared. | 3, 4 | 72,200 | 3,809 / 8,716 |
| A: the same build, and they are spared | 3, 4 | 99,800 | 225 / 425 |
| A, with quicker dealing, and any machine with late timers turns all clients away | 3, 4 | 97,900 | 262 / 672 |
| B: A, with cheaper packing, no blame for late pieces, and a higher limit for the leader. A busy client had 3.5 cores stolen. Unchecked. | 3, 4 | 88,700 | 442 / 8,421 |
| B, with proposals 11 ms apart and not 17, and quicker dealing. Unchecked. | 3, 4 | 66,700 | 2,417 / 11,338 |
| B, with twice the parity | 3, 4 | 99,400 | 266 / 563 |
| C: B, with that limit for the panel too. A busy origin kept its clients, and fell behind. | 3, 4 | 93,500 | 265 / 4,981 |
| C, with proposals 24 ms apart | 3, 4 | 100,200 | 258 / 457 |
| D (722f161e): that pace, laggards fetch at once, and a busy one turns its clients away | 3, 4 | 100,100 | 241 / 328 |
| | 38, 39 | 101,500 | 254 / 969 |
| | 0, 1 | 100,200 | 210 / 265 |
| **E, as kept:** D, and a somewhat late machine is slow only once it trails | 3, 4 | 100,200 | 222 / 322 |
| | 38, 39 | 93,000 | 944 / **7,274** |
| | 0, 1 | 100,300 | 212 / 326 |

The four good runs of D and E served 197,000 to 200,000 reads a second, with a p99 of 213 to 627. Two further runs sent nothing, because `bench` started before the validators were ready.

## The causes

A trace of each batch and proposal at every validator showed them. It is in 62d2c322, with the switches for the variants above.

| Cause | Mend | Gain by itself |
|---|---|---|
| In both traced runs the leader was among the six slowest machines, and batches took up to a second to reach it. Congestion then excused it, since any leader looks slow in an overload. Slow members also stalled the panel. | A validator [calls itself slow](../../crates/consensus/engine/README.md#slow-machines), and is spared every duty but voting | p99 from 8,716 to 425 |
| Slow machines looked far from everybody, and made sites of their own. That is probably why one busy origin stopped dealing. | The nearest site serves them | Part of the above |
| One pause of a relay held up many parcels, and got it benched. Within 2 s only five relays of ten were left in each circle, so parity covered just one. | A piece counts against its relays only if it is still missing 40 ms after the asking | From 25 relays to about 42. The effect on waits was lost in the noise. |
| Laggards stayed 3 to 5 s behind. By arithmetic, they waited 250 ms for pieces before fetching each 12 MB, which leaves nothing to gain on 21 MB/s. | A laggard does not wait for pieces | Timed only together with the next. In D no validator was seconds behind, where one to three had been. |
| The consensus thread needs half of a good core, and the slower machines cannot give it that | The pace slows with the load to the power of 0.75, and not 0.5 | In C, from about 750 missed parcels a second in all to about 200. A batch waits 3 to 5 ms longer at the leader. |

In a calm run an origin in Frankfurt waits about 185 ms under a leader in Chicago, where the round trips explain 140. Each dealing adds about 10 ms for its three hops,
and the wait for the next proposal 13 to 17. The consensus thread's profile is flat: its largest parts are the kernel with 27%, hashing with 10%, and the cipher with 7%.

## The reference load

The runs of each row were on the same machines, within minutes of each other.

| | 0.6.0: p50 / p99 | New: p50 / p99 |
|---|---|---|
| 9977206a | 152 / 229 | 147 / 241 |
| C | 155 / 207; 157 / 226; 173 / 821 | 153 / 229; 188 / 240; 148 / 187 |
| E | 132 / 188 | 152 / **428**; 139 / 183 |
| E, for 30 s, in turn | 134 / 184; 149 / 194 | 139 / 198; 151 / 200 |

**In the longer runs the p99 is 6 and 14 ms worse than under 0.6.0**, while the worst member is better: 224 and 249 against 444 and 388. The cause was not traced.
A signature check took 1.8 ms in C, against 1.2. The 428 is one change of leader. The lead had gone to London a second after a machine in New York called itself slow, and it came back 8 s later.

## What failed

- **Sparing every machine that is a little late.** Chicago and New York have 20 validators and a panel needs 19, so two slow ones end that panel. Frankfurt
  then waits 65 ms longer until the lead has moved. That raised the reference load's median to 188, and led to E. **D may be better for the night than E is**, and three runs cannot tell.
- **Deposing such a leader.** In A, one that gave waits of 183 ms was replaced, and the two changes that followed set the run's p99.
- **More parity.** It cut the missed parcels to about a third, and the waits were no shorter.
- **A higher limit on the leader's dealing.** By reading, the limit is barely above the load once proposals queue. No run in which it was raised was better, but none raised it alone.
- **Letting a busy origin keep its clients.** It fell seconds behind with 40% of the load.

## Left open

[One stand-in](../decisions/one-stand-in.md) and [a few late machines](../decisions/a-few-late-machines.md) take up the first and the third of these.

- **A busy member whose validator is slow.** In the last collapse validator 38 had 2.6 cores stolen, the leader 2.0, and both busy clients over 1. Earlier traces show what follows.
  The client scatters its load, the leader carries it in small batches, and the client needs twice the processor time for each write. In two runs an origin was also put in quarantine.
  A client that moved to one stand-in would keep its batches large enough to deal. No test shows this collapse, since the simulator has no such client.
- A change of leader costs about 200 ms, for a second, and the schedule does not weigh that against a short-lived gain.
- The simulator does not model stolen cores. One test pauses machines and feeds them the measure by hand, and the laggard's mend has no test of its own.
- Not run: the step, the flood, overload, every failure, and 30 minutes.
