# A firewall forgot its connections

**Found by** a model that tested [the fixes for slow lines](the-roll-call-behind-the-receipt.md), one of which had caused it.

**How it showed.** A firewall lost its table, so old connections went silent and new ones worked. `credits` exited with 3 on a healthy network.

**Cause.** Only an unanswered ping replaces a silent connection. On those for long messages it had been given a minute, which is twice the default timeout.

**Fix.** That change is undone, and every ping has 10 s.

**Not tried.** The minute could hold only while bytes arrive on another of the client's connections. The HTTP/2 library fixes its wait when it connects, so that takes a second timer in the socket.

**Test.** `a_long_read_outlives_a_connection_that_a_firewall_has_forgotten`.

**Cost.** The milder bug is back: at 48 kbit/s a ping's answer can wait behind a long receipt, and `receipt` then exits with 3. `issue_receipt_on_a_slow_line.py` shows that on a slower line.
