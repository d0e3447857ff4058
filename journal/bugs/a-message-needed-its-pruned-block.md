# A message needed its pruned block

A model that tested release 0.7.0 on real processes found this. A message that was still undelivered when the validators pruned its block
never arrived. Another model found the same loss when the payee had taken a newer checkpoint, which made it refuse the older receipt.

## The cause

Every delivery carried a receipt, which the payer fetched from the validators again.

## The fix

A later delivery names only the line's place, and the payee finds the line in its own index. The payer falls back on a receipt if the payee
refuses that, as an adapter of 0.7.0 does. Keeping receipts in the outbox would have helped neither the messages that 0.7.0 has paid nor the
payee with the checkpoint.

## The test

`adapter::iso_delivery::a_message_comes_after_the_validators_have_pruned_its_block` in the `paying` tests shows it. It was seen to fail with
the program of 0.7.0 in the place of the new one.

## What it costs, and what is left

A payee that still runs 0.7.0 gets such a message only after its upgrade.
