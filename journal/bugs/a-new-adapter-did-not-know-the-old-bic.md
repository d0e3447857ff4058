# A new adapter did not know its bank's old BIC

**Found by** a model that tried the adapter's fixes on real processes. A model that read the code found the second fault.

**How it showed.** A bank got a new BIC and an adapter with an empty folder. It sent a paid `TxId` again under the new BIC, and that paid again.
The second fault was that a peer's unproved answer about a clearing id could give that bank the former account of another. A message from that account would then have passed for the bank's.

**Cause.** The key includes the BIC. The adapter asked only the payee for old BICs, only for clearing ids, and mixed the answers with what it knew itself.

**Fix.** At a bank's first message without a UETR, the adapter asks every adapter in the directory, and goes on in the background until each has answered. One that still has the old directory answers by the bank's accounts.
The answers only add keys to look under. A line that is found there gives `PDNG`, unless its digest or its message proves more. They give no bank an account, and are not passed on.

**Tests.** `a_transaction_id_pays_nothing_under_a_new_bic_at_a_new_adapter` was an expected failure. `a_bank_with_the_old_directory_tells_a_new_adapter_of_the_old_bic_while_the_payee_is_down` fails with the program from before the fix.
`hearsay_gives_a_bank_no_account_and_is_not_passed_on` fails with the second fault put back. That was not shown on real processes.

**Cost.** After each start, a bank's payments without a UETR wait for up to half a second for third banks, and five seconds for the payee. Each peer can add four keys to a bank's look-ups.

**What is left.** If no adapter that answers has had the old BIC, the amended message pays again. `an_amended_message_pays_nothing_although_no_adapter_knows_the_former_bic` is expected to fail. Three ways to put the BIC on the chain were weighed on paper.

| Option | Verdict |
|---|---|
| The BIC in each submission's id | It takes 57 of the 74 free bits. The rest cannot both keep ids apart and [mark the terms](a-line-did-not-show-its-group-header.md). |
| A hash of the `TxId` in the id | Each payment would need a signature of its own, which a device cannot keep up with. |
| The BIC in the id of a fence's raise | The raise may be months old and pruned, and would have to be repeated while the adapter pays. |

No rule of the adapter alone can cure it. Without the old BIC, an earlier line's key and digest are two hashes of unknown texts, so the chain looks the same whether that line had this `TxId` or another.
A mark could show that the account has paid under some other BIC. The adapter could then only refuse all of the bank's payments without a UETR for five days, which is no better.
