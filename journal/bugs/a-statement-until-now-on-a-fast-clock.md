# A statement until now never closed on a fast clock

**Found by** a model that tested the clients against the manual.

**How it showed.** On a machine whose clock was a minute fast, `statement --until now` waited for its timeout and exited with 3, every time.

**Cause.** [The earlier fix](a-statement-until-now-that-missed-payments.md) ended the period at the later of the machine's clock and the latest block. That mended only a slow
clock. Validators close no period that is still to come.

**Fix.** The machine's clock no longer decides. The command waits for a block after the latest, which an idle network makes for it, and the period ends at that block's time.

**Test.** `a_statement_until_now_closes_on_a_machine_whose_clock_is_fast`. The fix costs nothing: that block was needed before too.
