# Ways left to pay twice

The ledger counts lines under a name, so every way to pay twice that a review of version 3 found needs a second name.
All four came from reading the code.

| History | Mend | Cost |
|---|---|---|
| A job is unfinished at the upgrade, and its open lines get a new name. A loss undoes that name, and both are run again. | The plain rerun pays them under `NAME+rest`, in the generation in which it has read the closed name. | A job whose old submissions had several payers still needs a statement. |
| The only validator that a client asks calls a settled line refused, and the retry pays it. | Such a client retries only on the refusal's receipt. | It cannot retry once that block is pruned. A plain rerun then reports the validator's word. |
| After a loss, a user reruns both `invoice` and, by hand, `invoice+refused`. | The commands refuse such new names. | The library does not refuse them. |
| `--only-refused` takes a name that release 0.4.0 used, and a loss undoes that name just afterwards. | That job is only ever continued, and never begun. | None. |

A separate call for open lines was the other option for the first. It would have given users one more step to repeat in the right order after a loss.
