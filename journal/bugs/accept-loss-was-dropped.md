# `recover propose` dropped `--accept-loss`

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** Three machines of five came back from images. The drafter gave `--accept-loss` and `--next-account`, as the runbook says. The decision said that it kept every receipt, a payment was undone, and an account number was given out twice.

**Cause.** The command recorded a loss only if the answers did not rule one out. Images falsify exactly those answers.

**Fix.** The loss is recorded whenever the drafter asks for it.

**Test.** `a_loss_is_recorded_with_its_numbers_even_if_the_answers_rule_one_out`. A run without the fix failed.

**Cost.** A needless `--accept-loss` now retires account numbers and pauses currencies.

## Two limits that were checked again

**Liars among too few survivors.** Take a block that 33 of 49 have sealed, and 32 surviving disks. Its surviving sealers may be just 16, and all of them liars. They answer as they would have before the block, and the other 16 never saw it.
Every answer is then the same as on a network that never had the block, so a rule that recovers that network loses the block on this one. Certificates of 34 seals would move the bound by one disk, and let 16 silent members stop the chain.
Only evidence from outside helps, and the commands already take receipts, observers and archives. The members sign the remaining risk.

**A whole image.** An image restores every file that the machine could check. Its forgotten vote may have reached only liars, or peers that were restored too. It then sees what it would see after a plain restart.
Treating every restart as a lost disk would be safe, but a power cut at 17 members would then need a recovery, and that could not tell images from survivors either. It takes a counter outside the image, which the product cannot assume.
