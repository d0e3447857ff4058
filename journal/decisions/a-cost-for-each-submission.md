# A cost for each submission

Gateways, windows and leaders counted bytes. An order of 237 bytes that takes the ledger 0.45 ms so passed for one transfer, and [one member stalled all others](../bugs/repeated-adoptions-stalled-all.md) for 19 s.
Other orders hash a page of 70 kB, check 49 signatures, or compare names with those of 2,000 banks.

## Options

- **A ration in the ledger for each such order** changes outcomes, so it would wait for version 6. It is also incomplete: a refused order draws no ration, and an adoption that fails at its last account has done its work.
- **A larger `weight`** would move outcomes within hashed blocks.
- **Measured time** differs between validators, so none could hold a leader to it.
- **A limit on each proposal alone** stops no lying leader, who makes a thousand proposals. And if voters refused a batch that the deadline still demanded, a lying origin could depose every honest leader.
- **A cost from the bytes alone, in the unit of bytes,** was built. No gateway fills a batch beyond the cost of a full one. A costly batch then looks like a large batch to every rule that exists: shares, turns, windows and the leader's deadline.

Two rules need every honest validator to count, and so wait for version 6. A dearer batch joins no queue, so nobody reports or owes it. And a proposal gets no vote while it and its uncommitted ancestors have over
12 MiB of surcharges. That is a wait and no verdict, so validators that have committed different amounts cannot disagree for good. Only ancestors count, so a liar's fork cannot block the next leader.

## The prices

One test settles every kind at its largest among 49 members, once and in four rounds of repeats. It counts cells, full buckets, signatures, and allocated bytes by sixteens. The times are from a build for tests on a busy machine, and only their ratios matter.

| Kind | Cost | Steps for each unit | ns for each unit |
|---|---|---|---|
| 2,000 transfers | 40,127 | 3.2 | 40 |
| 2,000 holds | 60,127 | 4.0 | 77 |
| 2,000 transfers of as many payers, under a name | 56,156 | 24 | 275 |
| A join among 1,024 | 20,657 | 1.4 | 17 |
| A re-key | 1,186 | 0.8 | 10 |
| Opening 65,536 accounts | 66,723 | 1.4 | 12 |
| Adopting as many | 83,181 | 1.7, and 5.9 the first time | 14 |
| One more of 10,000 restrictions | 17,645 | 1.0 | 5 |
| A motion with 49 approvals | about 105,000 | 1.2 | 4 |

So every order now pays more for its work than a transfer does. None grew dearer when repeated, once [re-keys](../bugs/repeated-rekeys-stalled-all.md) were mended.

## What it does not cover

- A named list with 2,000 payers is seven times as dear as its bytes say, and more if their pages of names are on disk. The most that a batch can cost would only halve that, and would halve the room of honest payment files. The test holds it to a bound of its own.
- The test does not count the comparing of banks' names. With 2,000 banks of 32 names each, a tester timed it at 5 ms. Those orders cost a full batch.
- Before version 6, a lying validator can still fill a batch with 550 adoptions, and a lying leader whole proposals. Each such batch takes about 0.25 s.

## What it costs the main job

Lines have no surcharge, so their windows, turns and proposals are as before. With the version pinned, the simulator's tests of load give the same histories. A validator looks over each batch once more, and a gateway over each submission.
Orders in bulk are slower: a batch holds about 110 re-keys, where it held 800.

The ledger's example `speed` timed single transfers before and after, in a release build on a crowded machine. Eight pairs of runs gave 710,000 to 1,101,000 lines a second before, and 679,000 to 1,064,000 after.
The medians were 1,010,000 and 917,000, and two shorter series also favoured the old build by about a tenth. The noise is larger than that, so a loss of that size is neither shown nor ruled out. The only new work there is one
search of a bucket that is already in the cache. The whole network's rate was not measured.
