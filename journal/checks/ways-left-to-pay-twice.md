# Ways left to pay twice

The ledger counts lines under a name, so every way to pay twice that a review of version 3 found needs a second name, or a lost one.
These came from reading the code.

| History | Mend | Cost |
|---|---|---|
| A job is unfinished at the upgrade, and its open lines get a new name. A loss undoes that name, and both are run again. | The plain rerun pays them under `NAME+rest`, in the generation in which it has read the closed name. | A job whose old submissions had several payers still needs a statement. |
| The only validator that a client asks calls a settled line refused, and its block pruned. | A result needs a receipt, or else the word of more validators than can lie. So does the end of a hold or a deal. | A client that reaches one validator gets `unknown` after pruning, and cannot finish that job. |
| After a loss, a user reruns both `invoice` and, by hand, `invoice+refused`. | The library only continues a job under such a name, and never begins one. That covers `submit` of a program's own bytes too. | One more read, for those names only. |
| `--only-refused` takes a name that release 0.4.0 used, and a loss undoes that name just afterwards. | The same mechanism, `Job::only_if_begun`. | None. |

A separate call for open lines was the other option for the first. It would have given users one more step to repeat in the right order after a loss.

## Results without a receipt

The first mend asked for a receipt only before a retry. A plain rerun still reported the liar's word, and a user who reads "refused" may well pay by other means.
There were three options.

- **Prove the name's record.** The book of names lies under the state root, but as a hash chain of pages. A proof would be every later page.
- **Always say `unknown`.** That is safe, but fails with an honest validator while the answer is one question away.
- **Ask the others, and say `unknown` if that fails.** We chose this. It bends "ask only this validator", in a case that would otherwise be an error.

## Derived names

The rule first stood in two commands, which left out orders and both libraries. We also considered endings that nobody can type, such as a control character.
A program can write those too, and releases 0.5.0 and 0.6.0 have stored `NAME+refused`, so each retry would have had to read two names.
The ledger cannot enforce the rule unless a retry signs its refusals. A program that speaks gRPC itself can therefore still use such a name, as it can any second name.

## A call's own payment

`retry` called its own payment a repeat whenever it was a client's first call after a recovery. It paid, saw that the generation had changed, read again, and found the
payment done. Each layer had its own list of signed ids. Now one set lasts for the whole call. That set also shows when an error such as "nothing was submitted" is
true only of the last attempt, and the call then says `unknown`.

## What a testing model found on real processes

[The testing model's entry](trying-to-pay-twice.md) has all nine finds.

| History | Mend |
|---|---|
| A loss undoes a raise to fence 2. The restarted service gets 1, and the old run still pays with 2. | The ledger wants exactly the key's number, and numbers follow the time. Counting recoveries in the high bits would fail when a loss undoes a recovery. |
| The manual repaid an expired hold by a transfer under the hold's id. A second loss undid both, and both paid. | An expired hold counts as a refusal, so the usual retry covers it. |
| A rerun in a paused currency spent its name on the outcome `paused`. | The client sends nothing then. A pause begins only with a generation, so one read for each generation leaves no race. |
| A retry's `conflict` advised a new name, although an earlier try had settled. | It says what has settled. A refusal says that it has been retried. |
| `--expires-in` began to count only once the network answered. | It counts the wait too. |
| `--only-refused` took the pruned parts of an old job for absent. | It says `unknown`. |
| A rerun of `hold place` exited with 0 for a hold that had ended unpaid. A column `tag` was dropped, and one row of a linked group was paid alone. | The first exits with 1, and the others are refused. |

A fence that is too high is `Unauthorised`, which is not final and which a door foresees. As `OutOfOrder` it could have been ordered again and again at no cost to its sender.

## What stays

- **A name in an accepted gap.** Refusing the accounts that used names in the gap would be safe, but only the lost records said which those are. An account with
  no surviving name may have been a further payer, and balances show no names. Refusing all old accounts for good is the state before the import, so the members choose between the two.
- **A second name that a user invents.** Two equal payments can both be meant, so the ledger cannot refuse the second.
