# `given_up` skipped credits that were never printed

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** `credits --until-height --json` met a loss, and printed only the error. Its `kept_height` lay after credits that it had gathered, so the payee never booked them.

**Cause.** The command passed on the feed's place, and not that of its own output.

**Fix.** `kept_height` never lies beyond what the run has printed. Reading on without a word was rejected, since a payee whose runs overlap would not hear of the loss.

**Test.** `a_run_that_meets_a_loss_before_it_has_printed_sends_the_payee_back_to_its_start`. It was seen to fail without the fix.

**Cost.** The payee reads the kept blocks again.
