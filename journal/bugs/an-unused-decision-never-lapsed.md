# A decision that was never needed stayed valid for ever

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** The members approved a decision in a stall that then ended by itself. One liar later sent it to a validator on a new disk, which sealed it. That completed a certificate, and undid every payment since.

**Cause.** A validator sealed any approved decision that its own disk did not contradict. A new disk contradicts nothing, so seals could be gathered from one dead disk after another.

**Fix.** A validator heeds only a decision that names its present start. [The argument](../decisions/why-changes-and-recoveries-are-safe-together.md#a-recovery) shows that this is enough, so the proposed objection from the file `epochs` was not built.
Old decisions that are sent again also no longer displace the stored one that was carried out.

**Test.** `a_decision_that_was_never_needed_undoes_nothing_later`, in the simulator. A run without the fix failed.

**Cost.** A validator that restarts after the draft no longer adds its seal. The commands already demanded a quorum that had not restarted.
