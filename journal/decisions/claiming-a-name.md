# Claiming a name before paying under it

> Superseded in part by [Paying exactly once, in one place](paying-exactly-once-in-one-place.md).

**The problem.** The ledger keeps names by payer. Two different files that started at once under one name shared their payers out between
them, and then neither could be finished. Release 0.4.0 sent the lowest payer first, which settles the race only if both files have the same
lowest payer. One more payer in the second file was enough to make both pay in part.

| Option | What it leaves |
|---|---|
| A lock on the payer's machine | Two machines still race |
| Send first the payer with the least hash | Files that share half their payers still both pay, in two races of three |
| One payer at a time, in ascending order | A round trip for each payer, and the loser has paid its lower payers |
| A name that belongs to no payer | New stored bytes, and anyone could use up another's name |
| Claim every payer with a transfer of zero, and only then pay | One more submission and name for each payer. Chosen. |

A job that holds every claim pays, and two jobs with a payer in common cannot both hold them. A file with one payer claims too,
since its rival may have two.

At first both could lose, and eight claims went one at a time to make that rare. Now a job that finds a payer taken claims the second
place there. The name orders the payers, and the job that was first at the first shared payer wins. A job sees every payer at which
its rival is ahead, so both cannot think that they have won. Only the first claim still goes alone. Three files at once can all lose.

**The cost**, on four validators on one busy machine, three runs each, alternately. The old command was a release build, and the new one a dev build.

| File | Without claims | With claims |
|---|---|---|
| 3 lines, 2 payers | 0.01 to 0.02 s | 0.01 to 0.03 s |
| 100,000 lines, each with its own payer | 1.5 to 2.1 s | 3.2 to 3.5 s |

These runs had eight claims in turn. Over a wide area, a job now takes two more commits. A job that 0.4.0 left shared out can now be finished:
each file pays the payers that are free, and reports the others' lines as `conflict`.

Later, with dev builds of both on a busy machine, 100,000 payers took 1.8 to 2.8 s under 0.4.0 and 2.0 to 2.3 s with claims, in four runs each. The claims took 1.0 s
of that, as long as the payments. They cannot be fewer: a name belongs to one payer, and a rival may share any single payer.

## Refused lines

`--only-refused` took any new name, so the same results could be paid under a second name and again under a third. A claim on the first
job's lines would have needed one for each of its submissions. Instead, results now carry their job's name, and the name for the refused lines
follows from it.

That left a double payment, which the changelog only warned of: refused lines that 0.4.0 had sent under a name of the user's choosing were
paid again under the new one. Names cannot be listed, so the command cannot find that run. But it can tell an old job, which has no claims.
For such a job it now pays nothing until the user gives the earlier run's name, or the new name on purpose.

## A leftover command

A command of 0.4.0 that stayed on some machine could still send a new job's refused lines under any name. With real builds of both releases, the payee
gained 40 for 20 in either order, and on validators of either release.

| Option | Verdict |
|---|---|
| Look for the old run among the payer's movements | It helps in one order only. A mended line may have another payee and amount, and the blocks may be pruned. |
| Write results that the old command cannot read | It advises `--ignore-column`, and can write the results anew. |
| Have the ledger refuse named payments without a claim | `transfer` and both clients make none. |
| **Refuse the old command's first request** | Chosen. It looks its name up before it sends, and names no job there. `GetNames` now refuses such a request if a part is unused. |

The rule [binds only Rust programs](../bugs/refused-lines-and-an-old-command.md).
The price is that 0.4.0's `submit` and `order send` begin nothing after the upgrade. Its `transfer` still pays.
At first every such request was refused, which [told an old client that a settled payment was refused](../checks/a-reader-of-three-fixes.md).

## Receipts from before a checkpoint

A client with a checkpoint refused every older receipt, so a rerun never got an answer. The result that is kept with a name would have served
named payments, but not look-ups by id, and it is no receipt. The client now takes an older receipt when more validators than can lie sign it
with their present keys. Retired keys alone still prove nothing.
