# One verdict says that nothing was paid

## The problem

A bank pays again after `RJCT`, `NOOR`, 404 or 422. Each route of release 0.9.0 decided for itself when it could say so, and testers found eight that were wrong.
Only the look-up in JSON proved the fence, waited for the key's claim and checked the index's coverage. None synced a rejection.

## The rule

`paying/verdict.rs` has one function that makes the type `Unpaid`, and the routes write those answers only from that type. It does no I/O, and says what it needs next.

| The question | It demands |
|---|---|
| A payer's absent or refused payment | A proof of the fences, then no open request or signing under its keys, then a look at an index that has reached the proof and covers the time |
| A payee's absent payment | The last of those |
| A rejection by the ledger or the payee | That the index has synced it |
| The second of two equal transactions in one message | Nothing, since it is never signed and the first has its own status |

A refusal in JSON that the request alone shows, such as a wrong amount or another's account, needs no verdict. It says only that this request has used no key.

## The options

No option was timed. They were weighed by reading, on a machine that was too busy for figures.

| Question | Option | Verdict |
|---|---|---|
| When to sync a rejection | When it is reported | It syncs less. But a standby would not keep what it has read, and requests would wait for the follower's lock. |
| | With the commit that holds it | Chosen. |
| Requests that are still arriving | Forbid them to sign | A bank that repeats on `PDNG` and pays anew on `NOOR` would pay twice by following both rules. |
| | Wait until none is open | Under load, some message is always being decoded. |
| | Wait for those that came before the proof ended | Chosen. A message of unknown keys holds up only callers that share an account with its sender. |
| A message that cannot be read | `RJCT` with a note | Programs read the code. |
| | No status | Chosen. A message that is known to move no money keeps `RJCT`. |
| The network's time | Ask for it with each hold | It adds two round trips to every instant payment. |
| | Count on from a block by the monotonic clock, and check every ten seconds | Chosen. |

## Rejections go back on the chain

A rollback takes a rejection off the chain, and then only an index that had read it keeps its key used. The bank's other adapter, or a later database, would pay it.

Copying between adapters would need a directory, which a bank that uses only JSON lacks. So any adapter that remembers a rejection sends its line again, linked to a line for no amount.
The ledger refuses that one before it looks at suspensions, so the pair lands as soon as the chain goes on, and cannot settle. Every adapter, also one of release 0.9.0, then finds the key used.
Its cause is `linked_failed` where the first cause is not remembered.

An issue's name cannot be used up like that without making it another job's. So every adapter notes refused names as it follows the chain.

What remains is [a rejection of which no copy survives](an-adapter-fails-closed.md#a-rejection-of-which-no-copy-survives), or whose only copy is not running when the operator accepts the gap elsewhere.

A hold that outlasts the rollback while its rejection does not is open again, and no line of its payer can end it. The payee's adapter refuses to accept it, but another database of that bank, or the command, can until the deadline.
Rejecting it again at once does not work, since the ledger pauses that answer until the payee's member resumes, which is when an accept passes too.

## What no verdict covers

A request that is still in the network, or that waits at another adapter which is about to take over, looks the same as one that the bank sends after the answer. The guides have the bank close its connection first, and an adapter signs nothing for a closed one.

A payee's index keeps no trace of what came before its oldest line, so its `NOOR` names that block. Never to say `NOOR` on a network that is older than the index would make the enquiry useless. Holding the enquiry's own date against that block is left to try.

## What it costs

- A commit of the index that holds a rejection waits for the disk.
- A refusal takes two or three more reads of the network. It waits, for up to 30 s, for a message that is slow to arrive. A tester's one half-sent message
  delayed an unrelated `RJCT` and a 404 by 29.8 s, where 0.9.0 took 0.03 s. We left that: to cancel a silent upload would fail callers on lossy uplinks.
- A payee's rejection is answered only once its own index has it.
- A paying adapter asks one validator for the time every ten seconds. With a slow clock, that makes an empty block.
- Each undone rejection shows as two more refused entries in its payer's feed.

## The tests

`verdict/simulation.rs` runs a bank against two adapters for 1,500 seeds, with kills, power cuts, full disks, promotions and rollbacks. It uses the real verdict, and a model of what fetches its facts.
A second test makes up each of six facts in turn, and demands a seed that then pays wrongly. `adapter/verdicts.rs` and `adapter_verdicts.rs` have the cases on processes.
