# A standstill hid what a loss undoes

**Found by** a model that tested the operator's tools.

**How it showed.** Every disk had lost an old segment, and validator 0 was left running. A leaked operator key had been replaced after the hole, and the network had left `raft`. No step of `recover` said that both were undone.
With two such keys, `approve` asked for the new ones and the validators for the old.

**Cause.** A validator in a standstill shows the handoffs of its whole log, but the height before the hole. `recover` took the first validator at that height for the kept chain, and so found nothing beyond it.

**Fix.** Whoever shows the kept block, its handoffs are cut back to that block, and the rest count as lost. The file's operator keys come from those handoffs, with no further question to a validator.

**Test.** `a_recovery_from_a_standstill_names_what_lay_beyond_the_hole_and_takes_the_old_operator_keys`.

**Cost.** None.
