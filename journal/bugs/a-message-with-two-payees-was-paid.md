# A message with two payees was paid

A tester, a model, found this in 0.9.0. A payment in dollars named one bank in its header and another in its transaction, and was paid. The check compared the two banks' accounts in that currency, and took a bank without one for a name that it did not know. It now compares the banks.

Test: `iso_mentions::a_message_that_names_two_payees_is_refused_whatever_accounts_they_have`.
