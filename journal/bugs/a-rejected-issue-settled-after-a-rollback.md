# A rejected issue settled after a rollback

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** An issue got 422, and its caller used a new name. After a rollback both names settled. An issue also settled while the gap was open.

**Cause.** The route went by the ledger's names alone, and a rollback frees those. It also had its own mapping of errors, so that a silent device gave 504, which a model found by reading.

**Fix.** The index keeps the names of refused issues and redemptions, at a standby too. A new one needs a tenure and signs its fence. Errors are mapped as a payment's are.

**Test.** `a_rejected_issue_stays_rejected_and_none_is_made_while_the_gap_is_open` in `operating/adapter_verdicts.rs`, and `an_order_that_was_never_sent_says_why`.
