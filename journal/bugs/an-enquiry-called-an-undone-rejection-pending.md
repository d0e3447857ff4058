# An enquiry called a rejected payment pending after a loss

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** A pacs.028 got `PDNG`, while the repeated message got `RJCT`.

**Cause.** The enquiry looked for the hold's end among the lines, where the loss had removed it.

**Fix.** It takes the end that is remembered with the rejection.

**Test.** `an_enquiry_gives_a_rejection_that_a_loss_has_undone`. It was seen to fail with the program from before the fix.

**Cost.** None.
