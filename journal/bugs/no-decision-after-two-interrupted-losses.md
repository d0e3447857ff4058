# Validators refused every decision after two interrupted losses

**Found by** a model that tested the core on real processes with random faults. It saw this once, and had no script for it.

**How it showed.** The network stood still through 26 decisions. Two validators said each time that the decision built on an earlier one which undoes more.

**Cause.** A decision whose base ends an epoch goes on to end the next, and names the same superseded generations there. Its second block was only half sealed. The next draft left those generations out, since the certified chain had passed them, so it did not cover the sealed loss. The logged decisions fit this, but we did not repeat the run.

**Fix.** A draft names every generation that a half-sealed loss supersedes.

**Test.** `a_draft_covers_a_half_sealed_loss_that_supersedes_a_generation_again` failed without the fix.

**Cost.** The chain may list a superseded generation once more.
