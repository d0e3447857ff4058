# A pacs.002 that copied its payment's agents was refused

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** Such a bank's instant payments all expired. Release 0.7.0 took the answers.

**Cause.** A new check demanded that the payee be the `InstgAgt`.

**Fix.** An answer may also name both banks in the payment's own order.

**Test.** `an_answer_may_copy_the_agents_of_its_payment`. It was seen to fail with the program from before the fix.

**Cost.** None.

**A second try.** The proper order wins, since an answer also fitted an opposite payment with the same `TxId`. A further tester found this, and no test in the repository shows it.
