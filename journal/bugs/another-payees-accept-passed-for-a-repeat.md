# Accepting somebody else's accepted hold was reported as settled

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** A payer gave a shop the id of a hold of 1 that a friend had accepted, and called it a hold of 1,000 for the shop. The shop's `answer_hold` returned `settled`.

**Cause.** A repeat was recognised by the hold's state alone.

**Fix.** It is a repeat only if the hold has the parties and the amount that the caller gave. If the caller gave none, its key must be the payee's, or the one that signed the answer.

**Test.** `another_payees_accept_is_no_repeat_of_the_callers`. It was seen to fail with the program of 0.7.0.

**Cost.** Once the answer's block is pruned, a repeat needs the payee's present key.
