# A loss activated version 4 unasked

**Found by** a model that reviewed [what a loss keeps](a-loss-gave-authority-back.md). No release had it.

**How it showed.** On version 3, a loss that had something to keep activated version 4. An absent validator of release 0.7.0 then stopped, and nobody could step back.

**Cause.** Only version 4 can keep anything, and the drafter chose it whenever all answering validators could run it.

**First fix.** A loss on version 3 stayed in that version, unless its drafter gave a new option, `--activate`. We changed the promise to allow that. But the promise was that only a motion activates a version, and only once enough validators are ready, so a model that audited the promises refused it.

**Fix.** The option is gone, and the promise has its old words. A decision names a version only if a motion has activated it, on the kept chain or a lost one. `show` and `submit` refuse any other.

**Tests.** `a_loss_activates_no_version_and_brings_back_no_order_that_an_earlier_loss_has_undone` and `a_decision_that_names_a_version_which_was_never_active_is_not_borne_out`. Two tests of `old_backups.rs` now activate version 4 by a motion first.

**Cost.** A network on version 3 has that version's bugs in a loss too. The commands list what is not kept.
