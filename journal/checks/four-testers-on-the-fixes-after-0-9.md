# Four testers on the first fixes after 0.9.0

Four testers, all models, each had about half an hour to break fixes that they had not written. They used real processes on a crowded machine. Every one found something, and seven of the finds were made by that day's fixes.

| Part | What held | Finds |
|---|---|---|
| The adapter | 17,215 payments under 97 faults had no false `RJCT` or `NOOR`, also beside 0.9.0. None of 1,633 recalls and 11,538 messages was lost. 3,000 undone rejections stayed rejected. | Six. Five are fixed. A hanging upload still delays refusals by 30 s. |
| Rollbacks | 24 rollbacks under load and 11 races left no fork, under all four protocols and beside 0.9.0. | A second rollback paid twice, and a fetched checkpoint lacked a proof. Both are fixed, and their scripts pass. `approve` still signs an emptied list. |
| The gateway and costs | A mixed network agreed through 27,000 blocks and 27 faults, and activated version 6 under load. Boundary values ended no process. 11 of 13 floods delayed others by under 2 s. | Light streams shut out costly orders, which is fixed. Named lists of many payers still delay others by up to 8 s. |
| The end of `raft` | 113 switches under faults neither stalled nor forked. The proof of the remaining limit is sound. | The check at the last block halted the chain in three ways. [Its entry](../decisions/what-the-end-of-a-pilot-waits-for.md) says what became of it. |

No tester has tried the fixes for these finds. None ran a liar in a recovery, or more than seven validators for the switches.

## Leads that nobody has followed

- A rollback counts only identical seals, so backups that had sealed 213, 214 and 215 went back to 212. `propose --json` lacks the line `not final`.
- By reading, a decision that one validator has sealed outranks a receipted block of the same height.
- At the end of `raft`, a peer's height from an undone chain may count as having left an era, and a recovery skips the wait for laggards.
- An issue that was refused under 0.9.0 may settle after an upgrade and a rollback.
- Enrolments through a gateway of 0.9.0 delay everybody by 4 to 10 s. Junk without a key, on 720 streams, slowed a payment file from 1 s to 12 s.
- A validator reached 1.4 GB after floods of holds and new accounts. Nobody separated its ledger from its buffers.
