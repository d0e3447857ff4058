# A return in another currency than its original was paid

**Found by** a model that tried the fixes to release 0.7.0 on real processes. That release did not have the fault.

**How it showed.** A bank was paid 1,000,000 yen, and its pacs.004 for that UETR named 10,000.00 euros. It settled, and the true return then got `AM09`.

**Cause.** An earlier fix let a return follow its banks to new accounts. It took any settled line between the two banks for the original, and their accounts in the other currency for former ones.

**Fix.** An original must have the return's currency. Any other return gets `NOOR`, as under 0.7.0.

**Test.** `a_return_has_the_currency_of_its_original` in the `paying` tests fails with the program from before the fix.

**Cost.** None.
