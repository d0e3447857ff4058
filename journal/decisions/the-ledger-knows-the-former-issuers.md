# The ledger knows the former issuers

## The problem

A name counts in one account, and a new issuer has a new account. Version 4 notes issues by currency, but version 3 noted nothing, not even who the issuers were. So only our libraries kept an old issue from being made
again, by a search of every account that might have been an issuer. A program without them issued twice. The search took 108 s after 2.1 million accounts, and refused a customer's pruned name.

## Who lists them

| Option | Why not |
|---|---|
| The motion for version 5 | It was the plan. But validators of 0.8.0 must decode that motion, and make the same block. A loss can also bring version 5 without it. |
| The ledger works them out | Nothing in the state marks an issuer that version 3 both named and replaced. |
| Each issue first attests that its sender has searched | It keeps the search, and stops the libraries of 0.8.0 for good. |

So the present issuer lists them once, by issues of zero, which every release can decode. The list only adds the appointments that version 3 did not note, so one chain of notes leads from today's issuer to the first. Until that chain is whole,
the ledger takes no issue. The issuer is the right one to ask, since the rule guards it against its own reruns. The command finds the accounts in the blocks, and asks for them only if those are pruned.

The check also moved ahead of conflicts. Another payer of the same job has used the name for other contents, and that `conflict` invited a new name.

## What it costs

An issuer with such a past takes one more step. It loses the names of its old predecessors' plain transfers, since a record of version 3 does not tell those from issues. A list that lacks an account cannot be mended.

These are the only rules that read the shelf during an execution, because the records that they need depend on the state. Fetching them ahead would have needed a list that is valid for a replay's later steps too. The fetch reads as much
as the shelf alone leads to, so that damage is usually mended. Damage elsewhere on that path stops the validator.

[A later check](../checks/version-5-for-payers.md) changed both: a further list now adds to the first, and damage is always mended.

The library keeps its search for networks that have not activated version 5. It also still finishes jobs from before 0.7.0, since refusing them would end no bug.

## Linked groups from before version 4

Once such a first try is pruned, a payer's name shows only its own lines. A refusal that stood alone and one that was linked to another payer's line leave the same record, and need opposite answers. So the retry now waits for the
payer's word. The library still refuses what the outcomes show to be a split.
