# Drilling version 3

Version 3 added generations, names with offsets, holds, linked lines, deals, currencies, deadlines and fences. The drill knew only plain
transfers, and could neither partition a network nor recover one. So nothing had checked those promises under load and faults.

**No drill found a wrong answer. One found a stall of the client, which is mended in part.**

## Choices

- `bench` and the drill each had a replay of their own. They now share one model, written from the manual without the ledger's code.
- Customers use the client's own calls, since an error there would mislead a user as much as one in the ledger. They sign through a `Keys` that
  records every submission, so the checker knows which call had which effect. Races also use bare submissions.
- Partitions go through relays in the drill's process. A packet filter would need privileges, and cannot tell processes on loopback apart by their ports.
- After an accepted loss, the record keeps only the chain that stands. Answers that rested on the lost blocks are not checked.

The two crates gained about 2,600 lines and lost 200.

## Results, as they came

All ran on four cores of a machine whose load was between 35 and 220, with the development build, and up to three at a time.

| Drills | Result |
|---|---|
| Two short ones | Four faults of the new test code, listed below |
| 11 faults with three recoveries, under each protocol | Only `progress` broke, by a fault of the checker. The same four records pass once that is mended. |
| `banking`, `banking-recoveries` and `partitions` under each protocol, `banking-switches` and `banking-liars`, all at 200 transfers a second in place of 2,000 | All 14 kept every promise |
| `small/panel-banking` as the script has it | Kept |
| `small/banking-snapshots`, seed 961296620 | `progress` broke 83,568 times |
| The same after the mend | `progress` broke 13,824 times. Every other line was kept both times. |

The model expected no release for a party that only gains, but the ledger writes one of zero. The manual was unclear, and now says so. The checker
missed a freeze in an account's history, blamed a seal of the given-up chain, and saw no outage in a call shorter than its 5 ms tick. The customers
joined deals for an account that does not exist.

The checker also lacked the leaf of a list, and checked approvals under the network's id in place of the generation.

## The stall after a recovery

At 7,000 transfers a second, over 30,000 payments were waiting when the members recovered. Each needs `expired` signed by two
validators, in calls of its own. Validators said `busy` to most of those. The client rations retries by the rate of receipts, and none
came, because the old payments held all 25,000 places of its backlog. So retries fell to 50 a second, and the chain stood idle until the calls timed out.

A final refusal now earns retries as a receipt does. There was one run on each side:

| | Before | After |
|---|---|---|
| The longest wait of a new payment | 27.9 s | 3.5 s |
| From the recovery to the last `expired` | 60 s | 13 s |

The limit is 10 s, so the drill still fails, and the README lists that. The likely cure is to have many refusals signed at once. It was not tried.

## What `bench` pays

The replay runs after the measured load. These are milliseconds of processor time for a million transfers among 2 million accounts, with the harness fully optimised:

| Transfers in a submission | Before | After |
|---|---|---|
| 1 | 389, 328, 276 | 425, 308, 320 |
| 100 | 52, 44, 56 | 52, 48, 64 |

At first it marked touched accounts through the general iterator over lines. In the development build that took 182 ms against 51, so plain transfers have their own loop.
