# Two new keys at once

**Problem.** A validator cannot vote between the epoch that replaces its key and its restart, so `validator rekey` first checks that the others
make a quorum. Two members who gave the order at the same moment both passed, and four validators stalled.

| Option | Verdict |
|---|---|
| A check at the door | Two doors race as two commands do. |
| Each order first leaves a name that the other looks up | An offline order cannot sign one for the right moment, and a command that dies blocks the rest. |
| The ledger refuses a second waiting key | Stored blocks would execute differently, and members could no longer replace all keys in one era. |
| **A new kind of order, which yields to any other member's recent key** | Chosen. Old blocks hold none, and `--accept-stall` sends the old kind. |

The order that yields is left out of its block, so its name stays free. The command then checks again, and sends it again if a voter is still to spare.

**Cost.** Readers of whole blocks must know one more kind of order. Guarded orders are at least 5 s apart, and each begins an era.
