# Paying exactly once, in one place

## The problem

In 0.6.0 the ledger recognised submissions, while a payer means lines. The Rust client therefore read earlier parts and compared their
lines, and the command had a second set of rules for files, recoveries and refused lines. Both still paid twice: when two senders cut a
list differently, and when an accepted loss undid a refusal whose retry had a name of its own. The manual's program for one invoice took 60 lines.

Version 3 signs each cut's offsets and each submission's generation. The ledger now refuses a repeated line by itself, so a client has only to
finish a job and to report it truly.

## What was chosen

One loop, in `client/src/job/lane.rs`, serves invoices, lists, orders, claims and retries. It sends what is left. After any refusal it reads the name's
state and cuts again. A refusal is never a result.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The name of a retry | It follows from the first name, and the retry signs the generation in which it read the refusal. | A name of the user's choosing cannot be tied to the refusal, so both pay after a loss. |
| Which lines an earlier retry stood for | Its digest must be that of exactly the refused lines, or it must have paid nothing. | Matching by count fails if a spreadsheet has sorted the results: the wrong line would be paid again. |
| Several payers in one cut | Only if linked lines connect them. | Sharing would save signatures, but a payer that is out of names would stop the others, and a receipt would show their lines. |
| The generation for a new client's `sign`, which cannot await | It blocks once, on a thread of its own, for two seconds at most. | A background task loses the race. Signing anew inside `submit` pays twice if the caller has stored the first bytes. |
| Results through a single trusted validator | Its word. | The command used to fetch receipts for them, but that validator could always call them pruned. |

## What failed

- **A cut inside a linked group.** The property test failed in three of six runs once the ledger executed links. `Job::cut` let a submission begin inside a
  group. The ledger cannot see that, so the group's end settled alone and its head could never be sent. `cut` now refuses such a range.
  A payer that signs its own bytes can still split its own group.
- **A look for a recovery after a timeout** made calls outlast their timeout, which a test of slow lines caught. It now runs in the background.
- **The loser's long wait.** It did not show with two files that shared 10,000 payers. With 40,000, the loser's conflicting claims seem to use up the
  validators' ration for junk. Stopping once a job is provably behind would not help, since it cannot prove that until the rival pays. So a job now claims
  1, then 1,024, then 16,384 payers at a time, and pauses whenever it is not ahead.

| Races in which the first payer was not shared | The loser's answer | The winner's |
|---|---|---|
| 0.6.0 | 13.0, 13.6, 13.9 s | 10.4, 10.2, 9.3 s |
| Version 3, with the old way of claiming | 38.1 s; in a second race neither paid | 9.3 s |
| With the pause | 3.0, 3.1 s | 4.7, 4.5 s |

With the ledger's check of the generation taken out, the property test finds a line that settles twice.

## Time and size

Four validators and the command shared four cores of a busy machine, so the spread is wide. The two releases ran alternately.

| `submit`, in seconds | 0.6.0 | Now |
|---|---|---|
| 1,000 lines of one payer | 0.104, 0.058, 0.079 | 0.103, 0.075, 0.065 |
| 1,000 payers | 0.40, 0.21, 0.29 | 0.24, 0.17, 0.15 |
| A million lines of one payer | 2.76, 1.82, 2.13 | 2.65, 2.81, 2.25 |

The million lines may be slower, since every cut is now built once more to check the whole job first. That was not measured by itself.

| Lines without tests | Before | After |
|---|---|---|
| The client's paying | 1,385 | 2,386 |
| The commands' paying | 1,658 | 817 |

The total has grown by 160. It now includes retries, payments without a name, fences, linked groups and the interface for keys, and Python needs no copy of it.
