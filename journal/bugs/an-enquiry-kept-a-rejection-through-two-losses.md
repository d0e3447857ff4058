# An enquiry kept a hold's rejection through two losses

**Found by** a model that read the code. It was not shown on real processes.

**How it would show.** A loss undoes a hold and its rejection. A second loss returns to the hold's block, and the payee accepts it. A pacs.028 then gets `RJCT` for a payment that has settled.

**Cause.** The enquiry preferred the remembered rejection even where the hold's line stood on the chain. The JSON route and a repeated message prefer the chain.

**Fix.** A rejection is taken from memory only if its first line is not in the index.

**Test.** `a_hold_that_a_second_loss_brings_back_is_no_longer_rejected` in `crates/adapter/src/books/tests.rs` failed before the fix.

**Cost.** None.
