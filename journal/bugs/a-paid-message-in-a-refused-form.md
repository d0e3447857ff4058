# A message that release 0.7.0 has paid can get `RJCT` after the upgrade

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it shows.** It declares an encoding that is now refused, and is sent again.

**Cause.** A message is refused for its form before any look-up.

**It is open.** Taking such forms again would bring back garbled texts and forged currencies.

**Test.** The expected failure `a_paid_message_in_a_form_that_is_no_longer_taken_is_not_called_rejected`. It pays without the declaration, in place of running 0.7.0.
