# An amended message pays again from a new account

**Found by** a model that tried to break an earlier fix on real processes.

**How it showed.** A bank got a new account, and its caller listed only that. A paid message was sent again with the same UETR and a changed detail, and paid again. Release 0.7.0 does so too.

**Cause.** The adapter looks among a bank's former accounts only for a payment with the same contents.

**Fix.** None yet. One version let every payment of a former account conflict, and so refused the messages of a bank whose old account had gone to another. The rule should be that they conflict unless the directory now gives that account to another bank.

**Test.** `scripts/known-issues/open/iso_amended_message_pays_again_from_a_new_account.py` shows it.

**Cost.** None.
