# A sender answers for its notices

## The problem

A recall is on no chain, so its receiver cannot know that it lacks one. `COMP` ended the sender's duty, and a lost database or a failover then lost the recall.
The sender has it for `keep_days` in any case.

## The options

Only the chosen one was built. The figures for the others are counts from the code, and no measurements.

| Option | Verdict |
|---|---|
| The receiver waits for its standby before it answers | It does nothing for a lost database, and a dead standby would stop recalls. |
| Put each notice's digest on the chain | It needs a new version of the ledger, and shows every member who recalls what. |
| Deliver all stored notices again in a slow round | It needs no new route, and so would mend a receiver on 0.9.0 too. But each delivery takes a signature and at least three proved reads. One notice in ten seconds between each two of 49 banks would be 700 such reads a second on an idle network, and 10,000 notices would take a day. A receiver with a shorter `keep_days` could also list an old notice as new. |
| Begin that round again on each new connection | A proxy that ends HTTP/2 keeps the connection through a failover, and the courier dials anew for other reasons. |
| Ask the receiver which digests it lacks | Chosen. A check takes 40 bytes for each notice, no signature and no read of the network. It gives each notice's time, so the receiver never asks for one that it may have dropped. |

Every two seconds, a bank's worker asks about the 32 newest notices and the next 224 older ones, and it goes on at once while it finds any lacking.

A new state for refused notices was ruled out, since 0.9.0 would abort on it after a step back. No state is needed, because no refusal is final.

## What it costs

- There is a new route, `/v1/peer/notice-checks`. Like the others it needs no token, so whoever knows a notice's exact text can learn that it has arrived.
- A receiver on 0.9.0 refuses the checks, which then come every 30 s. It gets lost notices back only once it is upgraded.
- A sender keeps dialling a bank that is down for as long as it has notices for it, so `BankUnreachable` fires even while nothing is pending.
- Release 0.9.0 has marked refused notices as sent. Those are now delivered too.
- At each start, the sender decodes its stored notices once, and it keeps about 150 bytes of memory for each.

## What remains

A notice is lost if both banks lose it, or if the sender alone does while it is pending. The [proof for messages](a-message-without-a-copy.md) holds for notices too.
A receiver that has lost its index as well knows only the last five days' payments, and refuses notices about older ones. The sender's alert then says so.
