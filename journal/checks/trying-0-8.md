# Trying the fixes of 0.8.0

Models that wrote none of the code tried it on real processes, on one crowded machine. This follows [the trials of version 4](trying-version-4.md). Each find has a file under `bugs/`, or is a part of one.

## Before the fixes

| Part | What ran | Finds |
|---|---|---|
| A record against the promises | [Thirteen runs of the checker](the-checker-learns-version-4.md) | None |
| Recoveries and `init` | 115 random losses with kills, stepped clocks and changes of keys and members; 30 kills while a log was cut back; 13 recoveries with mixed releases | 5 |
| Clients and adapters | 8,807 names with rival jobs through 11 losses; 7,709 payments through adapters with TLS, 28 takeovers, 7 losses and 17 changes of key | 5, of which 3 came from earlier fixes |

## The upgrade from 0.7.0

A tester followed the manual on founded networks of the real 0.7.0, with TLS, an archive and adapters, under load. Six runs covered all four protocols, 4 and 7 validators, and a step back. Each then activated version 4, and recovered from older backups.
Of 65,816 payments none failed, was lost or was made twice, and statements, balances, the archive, feeds and audits agreed. In a seventh run two files got `behind`, at a load average of about 600.
The build was e9be3009, and version 4's rules have changed since.

## After the fixes

| Fixes | Finds |
|---|---|
| The ledger, paying and `init` | 2, both small |
| The adapter and ISO 20022 | 8 |
| The archive and reads | 4, of which the fixes had caused 2, and 1 was a fix that did nothing |
| What a loss keeps, and laggards | 4 |
| Clocks | 4, of which the fix had caused 2 |
| The mends of all those, for a quarter of an hour | 2, both caused by mends |

## The scripts of earlier bugs

The 150 scripts that showed the bugs of 0.7.0 ran once, 143 on e9be3009 and the rest on 8337dd86. Three do not pass:

- A letter stays after a loss that undoes only its accept. That is a known issue.
- A payee that was copied from the guide of 0.7.0 stopped at [an old hold](../bugs/the-guides-payee-stopped-at-an-old-hold.md).
- The script for undone newcomers expects a leaver to get its seat back in a loss, which version 4 prevents. A copy that expects the remaining members passes.

Of the scripts for older releases' bugs, 102 ran on e72c4628, and the 8 that need a patched liar did not. One showed [a new bug](../bugs/a-feed-of-one-account-stayed-with-a-dripping-liar.md). The script of two rivals ran out of its 15 minutes on the crowded machine, after about ten of its twelve races.
