# `deal make` needed a validator

**Found by** a model that tested release 0.7.0.

**How it showed.** A client that reached only an observer got `unavailable`, although the command sends nothing.

**Cause.** It asked a validator for the time from which to count the deadline.

**Fix.** If no validator answers, the deadline counts from the later of this machine's clock and the newest block.

**Test.** `a_client_that_reaches_only_an_observer_makes_a_deal`. It was seen to fail without the fix.

**Cost.** A fast clock then goes unnoticed, and gives a later deadline. Each party sees that before it joins.
