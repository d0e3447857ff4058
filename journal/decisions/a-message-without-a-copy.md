# A message without a copy

**Claim.** If the payer's and the payee's adapters have both lost an ISO 20022 message, no design that keeps messages off the chain can bring it back.

**Proof.** Take two histories in which a bank pays the same amount under the same ids, with remittance texts that differ but have the same
digest. Such pairs exist, since a message has up to 64 KiB and a digest 32 bytes. Destroy both adapters' files in each. All that is left is the
same in both, so any procedure gives the same message in both, and is wrong in one. To find any text that fits is also to invert the hash.

Further copies only move the case, since the argument holds once those are lost too. Copies at the validators would also show every member
the customers' names, or need keys whose loss is the same case.

## What could be avoided

- The payer syncs its copy before it signs, and the payee before it answers.
- The payer dropped its copy after six days, even if the payee had never taken it. It now keeps it for `keep_days`, as long as its index can find the payment.
- A change of salt made the copies useless, and a change of directory could make the payee refuse them. Neither does now.
- The loss is never silent. The payee lists each such payment, and under a new directory too.
- The paying bank has a third copy. Sending it again delivers it, and pays nothing. A payment of 0.7.0 without a UETR is the exception, since
  [nothing shows its group header](what-a-digest-shows.md#the-group-header).
- A pacs.008 needs no copy, since its money goes back unless the payee has read it.

## A check by a model that did not write it

The claim holds, and the case is one that may be moved here. The counting argument needs no assumption about the hash. The submission's id does not
separate the two histories either, since its mark depends only on the account and the group header.

The case does not always take two failures. While the payee's adapter is down, the payer's has the only copy. The paying bank has then been told
`undelivered`, so it knows that its own copy is needed. A plain `ACSC` comes only once both adapters have synced theirs.

The list above has two more exceptions. The bank's third copy is of no use to an adapter that has lost its salt together with its database, since nothing can then
tie the message to the digest. It answers `PDNG`, and the guide now says to back the salt up. And a copy that 0.8.0 has stored still goes after six days.

On real processes, two messages that a payee of 0.8.0 had refused were listed as missing, and came once it was upgraded.
