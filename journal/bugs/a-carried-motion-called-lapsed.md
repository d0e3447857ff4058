# A carried motion was `lapsed` to a member who submitted it too

**Found by** a model that tested recoveries and motions.

**How it showed.** Two members submitted one motion at once. One got `lapsed`, and so did each of its reruns, although the switch was
pending.

**Cause.** The result under the member's own name came before the search for the order that carried the motion.

**Fix.** No refusal of a motion is reported, first or repeated, by the ledger or by a check, before that search has found nothing.

**Test.** `a_member_whose_own_order_came_second_gets_the_result_of_the_one_that_carried_the_motion`.

**Cost.** A few more reads after a refusal.
