# The drill forbade a submission to settle after `out_of_order`

**Found by** a model that ran the drills on a starved machine.

**How it showed.** A starved drill reported a broken promise for a submission that was told `out_of_order` and then settled.

**Cause.** The checker took every cause that it did not know for final. This one cannot be: the bytes stay valid, and any copy settles if its predecessor comes within the minute. The manual says so.

**Fix.** The checker allows that, but only if the submission has signed a predecessor and the chain holds that one before it. No client is led to pay twice, since `race::is_final` leaves the cause out. The libraries, the commands and the adapter go on sending the same bytes, and end with an unknown outcome. They report `unauthorised`, `unknown_payer` and `paused` as unknown too, until the minute has passed.

**Test.** None. The one run that showed it was not kept.

**Cost.** None.

**What is left.** A refused join or accept says nothing of an earlier try whose outcome was unknown. That one can still take effect within its minute, and only `deal show` or `hold show` after that is final. The ledger takes each at most once.
