# Posts could crowd freezes and new keys out of a decision

**Found by** a model that read the code of [what a loss keeps](a-loss-gave-authority-back.md). No release had it.

**How it showed.** In a test, the longest records of 16 members filled a decision, which then kept no freeze. About 840 new keys did the same.

**Cause.** Posts came first, then accounts by number, and the drafter stopped at the first order that did not fit.

**Fix.** Freezes come first, and take 7 bytes each. One also stands in for every new key until that has found room, so no replaced key pays. The members share the rest equally.

**Test.** `no_members_orders_crowd_out_a_freeze_or_let_a_replaced_key_pay`.

**Cost.** An account whose key did not fit is frozen until its member gives both orders again.
