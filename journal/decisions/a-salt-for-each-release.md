# A salt for each release

An institution that was paid by one line of a submission knew that submission's id, and so the ids of its other holds. When one expired, its release was the only entry without a signature.
So the block's root confirmed a right guess of payee and amount, and [a test](../checks/what-an-institution-can-learn.md) found both among 10,000 guesses. A deal's share had the same weakness.

## Options

- **A secret in each hold's record** was the first idea. An open hold's cell has 80 bytes in use, and its last 16 are the pointer to its labels, of which 12 tell it from the marks of version 4. A secret would need a second cell for every hold, and shares would need their own.
- **Hold ids that depend on the signature** would change every client, and a row could no longer give its hold's id.
- **The parent's state summary** is secret, but is hashed behind the execution, and not at all in a replay on trust.
- **A running exclusive or of all signatures** would be secret even on a chain with a single submission. It needs a new field in the state, its snapshots and its deltas.
- **The hash chain of the register of ids** is in the state already. It covers the random id of every submission so far, and only the summary shows a hash of it, which no institution gets.

Only the last was built. A release's salt is a hash of that chain as the parent block left it, of the hold's id and of the payer. It stands where the signature would, so receipts, rows and older clients needed no change.
The state is unchanged, and a hold that is answered in time costs nothing. One that expires costs one hash and 16 bytes in the log. That was counted, and not timed.

## What remains

- The salt was first built into version 5, which release 0.9.0 then published without it. So it takes version 6. Earlier blocks cannot change, and a bank can still test guesses against them. The manual says so.
- The chain is no secret while the bank has seen every submission since the genesis. That ends at the latest with the motion that names an overseer, before any bank can be enrolled. Until then the state root could be guessed in the same way.
