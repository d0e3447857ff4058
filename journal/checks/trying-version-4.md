# Trying version 4 and the fixes beside it

Models that wrote none of the code tried it on real processes, on one crowded machine. Each find has a file under `bugs/`.

## Before the fixes

| Part | What ran | Finds |
|---|---|---|
| A record against the promises | 26 runs of [the checker](../../scripts/checker/README.md) judged 312,564 answers under all four protocols, through 42 losses. They bore on 186 of 233 listed promises. | 1 |
| Disks | Nine runs, two among 19 validators, judged 93,156 answers through 90 power cuts, 93 rounds of full disks and 21 recoveries. The finds came from reading the code. | 7 |
| Clients | 5,305 calls by this build and by 0.7.0 paid 6,227 lines once each, with pruning and 25 faults. | 7 |

No record showed a fork, a double payment, a wrong balance or a lost receipt. One status call to an observer failed on the overloaded machine, and its cause is unknown.

## After the fixes

| Fixes | Finds |
|---|---|
| The adapter and ISO 20022 | 6, and 1 in the mends of those |
| Catching up and wire version 8 | 3 |
| What a loss keeps | 9, of which the fix had caused 8 |
| Reads and the archive | 4 |
| Version 4's rules for paying | 2 |
| Clocks and slow disks | 2, for which the fix for clocks was undone |

Nobody has yet tried the mends of any row but the first.

## The scripts of older releases' bugs

About 100 of them ran once, on a build from before the rules of version 4. Two lacked a program that they need, and three failed:

- Rival files with a payer that is out of names [both paid nothing](../bugs/one-payer-out-of-names-held-up-a-file.md).
- One expects `credits` to outlast a recovery. A feed now fails once a stall outlasts its timeout, and the script passes with `--timeout 120`.
- One that races two rival files was ended after 15 minutes on the crowded machine. Nothing hung: it pays a file of 300,000 payers twelve times, and each race took 70 to 95 s in a later run at a load average of about 150. One rival paid in each of the ten that fitted. On that machine a file of 100,000 payers took 18.9 s, against 17.0 s with release 0.7.0. The script has not been run on a quiet machine.

## Two tests that failed once

At a load average of about 250, both tests of `validator_process` that run a validator within the test's own process failed together: neither validator was ready within 60 s. They passed in 40 runs side by side afterwards. The cause is unknown.
