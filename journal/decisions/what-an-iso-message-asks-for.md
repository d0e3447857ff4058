# What an ISO 20022 message asks for

## The problem

The adapter read the amount, the banks, the ids and the date, and left the rest to the payee's bank. But some of the rest says that no money is to move.
A pacs.009 with `SttlmMtd` COVE only announces a payment that a correspondent brings. The adapter paid it, and the cover paid too, so the payee got 200 for 100.
A pacs.002 that rejected its group but accepted its transaction settled for good.

## The survey

We listed the children of the header, the groups and the transactions in each version that we could get: pacs.008 1 to 13, pacs.009 1 to 12, pacs.004 1 to 14 but for 8 and 12, pacs.002 2 to 15 and pacs.028 1 to 6.
They came from the classes that the Python package `pyiso20022` generates from ISO's schemas, and from the schemas in the repository moov-io/iso20022.
The codes' definitions came from a public copy of ISO's external code sets, and the name of the advice's service from a public implementation of the CBPR+ rules.
We could not open ISO's message definition reports or any scheme's own guide. So the meanings of `CpyDplct`, `Authstn`, the times in `SttlmTmReq`, the local instrument `ADV`, `BizSvc` TEST, and the rules between `GrpSts` and `TxSts` are from a model's memory of them.
In each such case the adapter refuses, so a wrong memory costs a rejection, and no money.

Beyond the two reported cases, these moved money against the message: `INDA` and `INGA`; book transfers; advices by service level or header; copies; a time before `FrTm` or after `RjctTm`; `XpryDtTm`, which only the newest versions have;
a header's date that its transaction overrode; the return of a direct debit, which goes the other way; a return that named another original amount; a debtor's agent that paid although a previous instructing agent stood between;
a BIC beside another bank's clearing id; and an answer that took its status from the group of another message, or gave one payment two statuses.

## The options

| Option | Verdict |
|---|---|
| Refuse the known bad codes | It misses the next version's conditions. `XpryDtTm` shows that ISO adds such things. |
| Validate against the schemas | They allow every one of the cases above, and we would have to ship about sixty of them. |
| Allow only known children wherever a condition can stand, with a table of codes | **Chosen.** It is one walk over a few dozen elements, and a new element fails closed. |
| Refuse while decoding | It would break two things. A payee must still read what an older adapter has paid, and a repeat of such a message must still get `ACSC`. So the verdict is kept beside the instruction, and only stops a new payment. |
| Check a time limit by the adapter's clock alone | A pause between the check and the block would pay late, after a repeat had been told `RJCT`. The limit is therefore signed as the submission's deadline, or as the hold's, and the ledger keeps it. |
| Keep a message until its `FrTm` | That needs a stored queue and its cancellation. A refusal is what future dates already get. |

## What it costs

A bank that sent `INDA` by habit, or its own elements in ISO's namespace, must change its messages. Lines with different time limits cannot share a submission.
`ClrSys` is not checked, since a network has no code of its own in ISO's list. A message that was meant for another system, and is sent to the adapter, still pays.
`TillTm` only warns in some systems, but rejects here.
