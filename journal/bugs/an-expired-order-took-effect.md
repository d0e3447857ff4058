# `order send` said `expired`, and the order then took effect

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** A first sending was held up on the line. A second, just after the order's hours, exited with `expired`. The first then arrived, and froze the account.

**Cause.** The command went by its own clock and the order's hours, but the last signed id can be included for 30 s more.

**Fix.** After the hours, it says `expired` only once a final block is dated after that id's life, and the name is still unused. Until then it exits with `unknown`, and says when to ask again.

**Test.** `an_order_is_called_expired_only_once_no_copy_of_it_can_be_included`. It was seen to fail with the program of 0.7.0.

**Cost.** None.
