# Python as a binding of the Rust client

## The problem

The Python client had its own copy of the rules for failing over, counting witnesses, following blocks and recognising repeats. Each bug in
those rules had to be found and mended twice. Version 3 replaces most of them and adds holds, deals and statements, so keeping the copy meant
writing all that twice too. The copy was also slow, at [8,900 to 12,500 payments a second](a-stream-for-python.md).

## The design

The package is a PyO3 module over `switchyard-client`. Only the chosen design was built, so the other options have no figures.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who makes the Python objects | The thread that waits. Rust's threads never take the interpreter's lock. | Completing futures from Rust's threads takes that lock for each call, and can meet an interpreter that is shutting down. |
| How an event loop wakes | One socket for each loop, written once for all the calls that end before it looks | `call_soon_threadsafe` needs the lock too. |
| Blocking and asynchronous calls | Each call stands once in Rust, and returns a `Call`. Two small typed wrappers wait for it. | Two written-out clients would repeat every signature. |
| Values | Dataclasses, so `replace`, `match` and pickling work as before | Native classes everywhere would need each of those written by hand. |
| Panics | The profile `wheel` unwinds. The module refuses to load if it was built to abort. | Sharing the release build is impossible, since that aborts. The wheel's dependencies are compiled once more. |
| A fork after the first call | Every call in the child raises. | A new runtime in the child could wait for ever on a lock that a lost thread holds. |

A fork before the first call works. It copies the thread's random generator, so the binding seeds that anew in each process. Otherwise
two workers would draw the same ids.

The pure verifier stays, and was brought to version 3 from the formats page. While the ledger's bytes were still changing, it failed on each
difference between that page and the vectors: the genesis's currencies, a list's leaf, and the account proofs.

## Figures

| Lines | Before | After |
|---|---|---|
| Python in the package | 4838 | 2223, of which 1167 are the verifier |
| Rust in the binding | 0 | 2117 |
| Tests | 2219 | 2320 |

So the package has hardly shrunk in lines, but it has about three times as many calls, and what is left converts values.

One process made 26,000 payments a second, or read 66,600 balances, on four cores that it shared with four validators. Both targets were
25,000. Each is one run, and the old client was not run beside it.

## What Python's old tests found in the Rust client

- It never ended a stream that a validator flooded with empty messages. It now does on the connection for single payments. Applying that
  to every connection also cut off a validator that the user had chosen, which a Rust test forbids.
- Its reads end as soon as all validators say `behind`, where Python's waited. The binding begins such a call again until its timeout.
- On a line of 500 kbit/s, 600 payments at once put 1.09 MB on the line where 0.31 MB would do. The old Python client sent no copy while
  a validator kept answering in order, for up to half the timeout. A liar could use that rule to delay payments by 15 s, so we did not move it
  to Rust. It is a known issue.
