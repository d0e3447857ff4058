# A loss did not say that a cancelled activation was pending again

**Found by** a model that read the code.

**How it showed.** A loss that undid the cancellation of an activation printed nothing of it, as it does for a switch. The activation then takes effect once enough validators are ready, and is final.

**Cause.** A header shows a pending switch, but no pending activation.

**Fix.** `recover propose` and `show` print a line `activation` if a validator that holds the certified block reports one. The manual names the case among those that each member checks.
The cancellation is still undone, like every motion that a loss does not keep. Approvals do not sign the line, and it misses a motion in a block that is only sealed.

**Test.** `a_loss_lists_an_activation_that_is_pending_at_its_base` failed without the fix.

**Cost.** A liar can add the line falsely. It changes nothing in the decision.
