# An amended message pays again from a new account

**Found by** a model that tried to break an earlier fix on real processes.

**How it showed.** A bank got a new account, and its caller listed only that. A paid message was sent again with the same UETR and a changed detail, and paid again. Release 0.7.0 does so too.

**Cause.** The adapter looks among a bank's former accounts only for a payment with the same contents.

**Fix.** By [one rule](../decisions/what-identifies-an-iso-payment.md), every line of the member under the key counts, and its message says whose it is. That also mends a branch that gets an account of its own. An earlier version let every payment of a former account conflict, and so refused the messages of a bank whose old account had gone to another.

**Test.** `iso_amended_message_pays_again_from_a_new_account.py` and `iso_pays_twice_once_a_branch_gets_its_own_account.py` in `scripts/known-issues/mended` were expected failures. `adapter::iso_model` in the `paying` tests covers both.

**Cost.** If two banks at one adapter use the same id, and neither end can supply the first one's message, the second gets `PDNG` for up to five days.
