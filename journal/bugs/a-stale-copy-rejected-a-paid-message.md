# The copy of an unpaid try had a paid message rejected

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** A standby paid a message under another date than the first try had. The first adapter answered its repeat with `RJCT`.

**Cause.** Any copy with the payment's digest was taken for the one that had paid.

**Fix.** A copy gets its block's time once it is known to have paid. If another copy differs from a message that may have made the payment, the answer is `PDNG`, and says that the transaction has been paid once.

**Test.** `the_copy_of_a_try_that_has_not_paid_rejects_no_message_that_has`. It was seen to fail with the program from before the fix.

**Cost.** One more synced write for each message without a UETR.

**What is left.** [A mark in the submission's id](a-line-did-not-show-its-group-header.md) now shows which try has paid. For a payment of 0.7.0, the repeat gets `ACSC` by the payee's copy. If the payee has none, a reminder can deliver the unpaid try's copy. Holding such copies back would lose the message of every payment that was signed just before a crash. The expected failure `a_reminder_brings_only_the_try_that_0_7_0_has_paid` shows it.

**A second try.** A rejected payment was said to have been paid once, and gets `RJCT` again. A further tester found this, and no test in the repository shows it.
