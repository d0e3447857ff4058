# A message was paid again once its caller listed another account

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** A bank got a new account, in the directory and among the callers. A repeated pacs.009 paid twice.

**Cause.** Earlier payments were looked for only in the accounts that the caller lists.

**Fix.** At first, a bank's messages were compared with its former accounts too. That failed at an adapter without the old directory, and [one rule](../decisions/what-identifies-an-iso-payment.md) has replaced it.

**Test.** `a_message_pays_once_although_its_caller_lists_only_the_banks_new_account`. It was seen to fail with the program from before the fix.

**Cost.** None.
