# Testing overload and dealing

The handling of [overload](../decisions/overload-fed-itself.md) and [origins that deal](../decisions/origins-that-deal.md) were read and tested by a model that wrote
neither. No wrong answer was found. Each fault in the first table has a test that failed before its mend.

## What was mended

| Fault | What it allowed | Mend |
|---|---|---|
| The leader carried no dealt batch, but nobody is named a withholder for a small one | One liar could have every proposal wait for a fetch, for ever. Four such batches caused 51 fetches among 16. | A small batch is always carried |
| A congested pipeline could be narrower than one batch, and only a commit widens it | On a slow network, a full batch held up all behind it. A lying leader could leave that state to its successor. | It always holds one batch |
| Any peer's plan had all its early pieces decoded again | A few dozen bytes bought 512 KiB of decoding on the consensus thread | Only the pieces of that plan are tried again |
| A loan of pool room outlasted its credit | Liars could keep all 8 MiB. An honest busy origin's batches would be dropped, and it would pass for a withholder. | Credit calls such loans in |
| A flood that was overdue all at once was not marked as one, and a pause of 400 ms removed the mark | Its next submissions passed a full window, and were checked | It is marked, and stays so for 3 s while the window is full |

The real-process test of a flood had failed, and had been eased to allow that a tenth is checked. It demands none again. It passed three
runs of three before the mend too, so only the unit test shows the fault, and it is not proved that this caused the first failure.

## Censors

| In the simulator | Wait | Documented |
|---|---|---|
| 16 liars of 49 hold their turns in a row | 21.5 s | 21.5 s |
| The same behind a long queue | 34.6 s | 34.4 s |
| One censor among 16, and four liars that claim to wait | 1.6 s | |
| The same at five times the capacity | 7.9 s | |

Liars can feign congestion, by backdating proposals, or by claiming to wait beside one honest origin. That narrows the windows and stops
a panel's attendance, but the backstop does not look at it. A surge rests only on an origin's own clients. A table of keys has 64 KiB for each
author, and counts against the room for pieces. An origin whose pieces rebuild differently has only sent several batches, since
each is known by its hash. These four points come from reading.

**One bound is weaker.** The 57 s behind a queue assumed that the whole queue fits its origin's share at every peer. A busy origin may now
queue up to 6 MiB more, and a leader takes that credit away by committing 8 MiB of other batches. It then owes the queue one share at a time.
Only a test of the pool shows this, so the delay is not measured. Credit that outlasts a payment would mend it, but would leave none for the
validator that takes over a failed one's clients. The README lists it.

Credit does not fade with time, so on a quiet network a liar stays busy for the price of 1 MiB, and may get honest relays benched. With 16
liars, one honest validator's fetch puts an origin in quarantine. Both cost speed only, and neither was staged.

## Expired payments after a recovery

Each payment needed `expired` signed in calls of its own. Now one whose generation has ended stops trying, and joins a question to the
witnesses about 256 ids. A named one cannot, since another id may have paid it. These are single runs of `small/banking-snapshots`.

| Design | From the recovery to the last `expired` | Longest wait for a receipt |
|---|---|---|
| Before, with another seed and a second drill on its cores | Over 11 s | 14.9 s |
| The shared question, while each payment also goes on trying | 36 s | 29.8 s |
| Payments stop trying, and ask once | 11 s | 2.6 s |
| They ask again for 5 s while the witnesses cannot tell | 9 to 10 s | 1.9 s |

In the first design the question presumably queued behind the single calls, which share its quota. The last met the limit of 10 s
with little to spare, and its next run broke `progress` 5,886 times. So the README keeps the line, and its script now brings its own load. In two short drills, about 24,000 payments took under 1.4 s without banking customers, and about 5 s with them. Why was not traced.

The drill's checker also took the new refusal `paused` for a failure of the client. It now accepts that while its replay has a currency paused.

## Drills

Up to three ran side by side on four cores, on a machine with a load average near 100. The overloads used another processor than number 0.

| Drills | Result |
|---|---|
| Crashes and partitions under all four protocols; disks, banking, overload and busy under `panel`; `banking-liars`; 14 kinds of liars | All 27 kept every promise |
| `panel-banking-recoveries` | It broke `progress` under the first design above, and kept all under the second, with the mended checker and its cores to itself |
| `pruning`, beside another drill | It broke `progress` and did not complete. Receipts came at half the offered 20,000 a second. |
| The same seed alone on four cores | It broke `progress`: a p99 of 9 s, and 115,700 findings |
| The same with the build from before both changes | It broke `progress` 2.4 million times, and did not complete |

So `pruning` has not passed, and needs a run on free cores. `liars-dead-relay` had a p99 of 4.8 s beside two simulations and 1.7 s without, against
0.8 s in one run of the earlier build.
