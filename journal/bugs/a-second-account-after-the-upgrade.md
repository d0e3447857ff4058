# `account open` gave a second account to a key of release 0.3.0

**Found by** a model that tested the clients across an upgrade.

**How it showed.** The same command without a name, before and after the upgrade, opened two accounts.

**Cause.** The command relies on a name that follows from the key, and 0.3.0 sent none.

**Fix.** On a network that began under 0.3.0, the command first searches the opened accounts for that member and key.

**Test.** `a_key_whose_account_was_opened_without_a_name_gets_no_second`.

**Cost.** There, such an order reads every opened account from 17 validators, and also finds one that was opened under a name. An order with
a name reads nothing.
