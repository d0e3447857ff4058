# A message from an account that the payee had never listed did not come

**Found by** a model that read the code.

**How it showed.** A pacs.009 was paid and not delivered. Its bank got a new account, and the payee's adapter started with only the new directory.

**Cause.** The payee asked only for the messages of accounts that it had listed, and refused any other.

**Fix.** For a line from an unknown account, it asks the adapters of the banks at that account's member. It takes the message if the adapter that the directory gives for the named payer has the same copy.

**Test.** `a_message_comes_from_an_account_that_its_payee_has_never_listed`.

**Cost.** A payment with a digest from an unlisted account to a bank's now causes reminders, although it may never have had a message. So those have a queue of their own, and `/v1/iso20022/missing` leaves them out.

**What is left.** If the unknown account is the payee's, the message does not come. Only the payer could vouch for it, and could then pay an accomplice at the payee's member and have the bank credit the amount. The expected failure `a_message_comes_to_an_account_that_its_payee_has_never_listed` shows it.

Nor does a message come from a BIC that the payee has never listed, since no adapter speaks for that. The expected failure `a_message_comes_from_a_bic_that_its_payee_has_never_listed` shows it.
