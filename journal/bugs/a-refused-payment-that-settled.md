# A refused payment settled

**Found by** a model that read the ledger's rules, and shown by another with one stalled line and no liar.

**How it showed.** `transfer` said `unauthorised` or `unknown_payer`, exit 1. The key or the account was then put right, a held-up copy arrived, and the payment settled unasked.

**Cause.** Those two refusals describe the present state, and signed bytes stay good for a minute. Both clients took them as final.

**Fix.** The commands look at the key before they send, so their refusal is of something that never left. Once bytes have left, both clients report
these causes as an unknown outcome, at once and with the cause: `Error::refusal_for_now` and `Unanswered.cause`. `bench` and the drills still count them as refusals,
since they put no key right.

**Test.** `a_refusal_that_a_new_key_or_account_would_undo_is_not_final` in both clients. Python's older test expected `Refused` there, which was the bug, and that line went.
The commands' tests of both errors are unchanged, and fail without the check before sending.

**What my first fix broke.** A testing model ran the sample service of 0.5.0 under a wrong key. It sent again without pause, signed anew after `expired`, and never ended. So a client now
remembers such a refusal, and gives it as final once the submission has expired, for which it has an idle network make a block. Python also pauses for a second: `a_refusal_for_now_is_final_once_its_submission_has_expired`.

**Not taken.** A rule that a key signs only for ids dated after it took effect would make the refusal final. It needs a new ledger version, and would refuse
a slow clock's first payments. Waiting out the minute would break the timeout.

**Cost.** `transfer` and each order make one more read. A program that caught `Refused` for a wrong key now gets it a minute later, if it keeps asking.
