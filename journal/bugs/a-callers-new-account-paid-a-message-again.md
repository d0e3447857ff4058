# A message was paid again once its caller listed another account

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** A bank got a new account, in the directory and among the callers. A repeated pacs.009 paid twice.

**Cause.** Earlier payments were looked for only in the accounts that the caller lists.

**Fix.** A caller that lists a bank's present account has its messages compared with that bank's former accounts too.

**Test.** `a_message_pays_once_although_its_caller_lists_only_the_banks_new_account`. It was seen to fail with the program from before the fix.

**Cost.** None.

**What is left.** An adapter that never had the old directory does not know the former account. A pacs.028 still sees only the listed accounts.

**A second try.** Only lines with the message's own digest count in a former account, since its next owner's UETRs gave `AM05`. A further tester found this, and no test in the repository shows it.
