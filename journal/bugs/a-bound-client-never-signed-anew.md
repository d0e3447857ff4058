# A client that was bound to one validator never finished an unnamed payment

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** Once its stored signing had expired, every repeat of `pay_unnamed` failed with `Unknown`.

**Cause.** One validator is not believed on `expired`, and the client asked no other, although its README said that it does.

**Fix.** On that word, it sends the same bytes to the others, and takes their receipt or their refusal.

**Test.** `a_client_that_is_bound_to_one_validator_signs_an_expired_payment_anew`. It was seen to fail without the fix.

**Cost.** Such a call can take a second timeout if the others do not answer.
