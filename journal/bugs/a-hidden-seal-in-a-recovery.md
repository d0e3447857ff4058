# A liar that hides its seal in a recovery

**Found by** a model that read the caveats of release 0.5.0.

**How it shows.** Two of four disks are lost. Of the two that are left, one lags, and the other has sealed a block with a receipt and denies
it. `recover propose` went on without `--accept-loss`, and the members signed "that no later block has a receipt". The payment was undone.

**Why no rule can exclude it.** Take n validators, a quorum of q, f liars, and s that answer from their own disks. A certified block has at
least s + q − n sealers among those s. If that is at most f, they may all lie. Then the world in which they hide a block and the world in which it
never existed give the same answers, byte for byte, so whatever recovers in the second recovers in the first. With n = 3f + 1, ruling it out takes
a quorum of own disks, and such a network has not stalled. Only a receipt tells the worlds apart, which is why `--receipt` exists.

**Fix.** The decision has a field, `trusts_answers`, which `propose` sets unless the answers rule a loss out. Each approval signs it, `propose`, `show`
and `approve` say what it means, and `show` and `submit` refuse a decision that should have it and does not.

**What failed.** The first attempt made `propose` refuse without an option, `--trust-answers`. Nearly every recovery needs it, so it broke the
runbook's commands and told nobody anything, and the approvals still did not sign it. It is gone.

**Tests.** `a_liar_that_hides_its_seal_undoes_no_receipt_unasked` plays it on real validators.
`a_loss_is_ruled_out_exactly_when_no_liars_could_hide_a_block` tries every quorum of up to ten.

**Cost.** A decision that release 0.5.0 drafted must be drafted again. At a terminal, `approve` waits for `yes` if there is a risk.
