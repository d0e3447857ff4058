# A message from an account that the payee had never listed did not come

**Found by** a model that read the code.

**How it showed.** A pacs.009 was paid and not delivered. Its bank got a new account, and the payee's adapter started with only the new directory.

**Cause.** The payee asked only for the messages of accounts that it had listed, and refused any other.

**Fix.** For a line from an unknown account, it asks the adapters of the banks at that account's member. It takes the message if the adapter that the directory gives for the named payer has the same copy.

**Test.** `a_message_comes_from_an_account_that_its_payee_has_never_listed`.

**Cost.** A payment with a digest from an unlisted account to a bank's now causes reminders, although it may never have had a message. So those have a queue of their own, and `/v1/iso20022/missing` leaves them out.

**A second fix.** The message still did not come if the unknown account was the payee's, or if the payer's BIC was unknown. The payer must not vouch for those, since it could pay an accomplice at the payee's member and have the bank credit the amount.
So the payee asks all adapters, and believes those of more members than can lie. It also asks for the messages of a bank's lines to unknown accounts, in the second queue.
`a_message_comes_if_more_members_than_can_lie_have_had_its_directory` fails with the program from before. A delivery with unknown accounts now takes up to two seconds to refuse.

**What is left.** With fewer witnesses, an honest payer looks like one that lies. The expected failures `a_message_comes_to_an_account_that_its_payee_has_never_listed` and `a_message_comes_from_a_bic_that_its_payee_has_never_listed` show it.
If neither account is known, only a marked line is asked for, as `scripts/known-issues/mended/iso_message_between_two_new_accounts.py` shows. For a line of 0.7.0, the paying bank must send the message again.

**A third fix.** `/v1/iso20022/missing` now lists such a line if its id has the adapters' mark, since that says that it has a message. It lists it once, however many adapters are asked for it.
`a_message_from_an_account_that_its_payee_has_never_listed_is_missing_once` fails with the program from before. Any payer can forge a mark, and so put its own payment on the list.
A line of 0.7.0 looks like a customer's, and stays off the list. `a_message_of_0_7_0_from_an_account_that_its_payee_has_never_listed_is_missing` is the expected failure.

**A fourth fix.** A marked line was left out if no listed bank had an account at its payer's member, since only the queues of adapters to ask held such lines. It now goes into a queue for which nobody is asked. The test is `a_message_from_a_member_without_a_listed_bank_is_missing`.
