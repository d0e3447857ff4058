# Members take turns to stop by the common clock

**Decision.** `switchyard stop` cuts the validators' common time into turns of 4 s. Each turn orders the members anew, and a member stops only if the network could also spare all who come before it. No message is exchanged.

## The problem

The manual told each member to check `status`, and then to restart. Members do not talk to each other, so two who check in the same second both see room for one.
After a security release, most of 49 members may do just that. A timed run that restarted a validator every 3 s took more down than came back, and collapsed.

## The options

| Option | For | Against |
|---|---|---|
| A lease on the chain | Exact | It needs a new ledger version, so it is of no use in the upgrade to that version. It fails in a stall. |
| Permits from peers, as in Raymond's mutual exclusion for *k* | It rests on no clock. | It needs a message, a channel from the command to the process, and expiry. A validator of 0.8.0 cannot ask, so the next upgrade would need a second mechanism. |
| Announce, wait, and look again | Short | The same, and many members back off together. |
| **Turns by the clock** | It needs only the status page and a signal, so it works on 0.8.0. | It rests on timing, and a member waits for its turn. |

We first reserved a kind of message for permits. We dropped it on seeing that the first rolling upgrade that needs the command begins on a release without it.
Only the turns were built.

## Why it is safe

Among those who stop in one turn, the last in the order has counted all the others as down already. A stop begins in a turn's first second, and ends within 2 s more. So a second is left for the news to travel.
The command uses only a status that is under half a second old, and sends the signal itself, so no operator's delay lies between the check and the stop.

If the timing fails, as when the command is paused just before its signal, a few more stop than were allowed. The limit is half of the failures that the network bears, so among 49 that costs nothing. Among four it would pause payments, and no more.

## What it costs

In the test's model, 49 members that all ask at once, and take 4 to 10 s to return, are done within four minutes, with at most 8 down. A lone member among 49 waits up to 28 s, and one among four up to 16 s.
Nine liars that call themselves down can keep everybody waiting. `--spare` is the way out.
