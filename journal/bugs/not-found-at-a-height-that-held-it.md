# `not_found` named a height whose block held the payment

**Found by** a model's checker of clients' records, in plain use: 3 of 1,783 refusals to a program that polled `GetReceipt` over bare gRPC.

**Cause.** The refusal took the validator's height after the search had come back from another thread. A block that was committed in between counted as searched.

**Fix.** The refusal names the height that the search had to reach, as that of a missing account already did. No other `not_found` depends on a height.

**Test.** `a_missing_receipt_is_refused_at_a_height_that_the_search_was_sure_to_cover`. The fix costs nothing.
