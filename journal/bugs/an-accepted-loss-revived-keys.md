# An accepted loss brought leaked keys back, unsaid

**Found by** a model following up leads.

**How it showed.** Keys that had been replaced signed again, a frozen account paid, and a cancelled switch was pending. The commands and the runbook spoke only of payments.

**Cause.** A recovery takes back the whole state, and the only record of what had followed was in the lost data.

**Fix.** Validators keep their handoffs beside their marks, and those prove which validator and operator keys were replaced. The decision lists them, with any pending switch and any protocol that comes back, so
`approve` shows them offline and each approval signs them. It also says that all orders are undone. The runbook keeps clients out until the members have given those again.

The keys are shown, and not carried over. A member may have lost the new key in the same disaster, and nobody can tell that from the handoffs. Freezes and accounts' keys are in no handoff, so only the members can list them.

**Test.** `replaced_keys_are_named_before_anybody_signs_and_a_running_client_goes_back_to_them`.

**Cost.** One more file beside the mark, and more for an approver to read.
