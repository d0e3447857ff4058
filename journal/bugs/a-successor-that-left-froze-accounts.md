# A loss froze the accounts of a leaver whose successor had left too

**Found by** a model that tested [what a loss keeps](a-loss-gave-authority-back.md) on real processes. No release had it.

**How it showed.** Member 5 retired with the successor 4, and then 4 with the successor 3. After a loss of both, the accounts of member 5 were frozen.

**Cause.** A successor that was also to leave was dropped.

**Fix.** The accounts go to the first of the successors that stays.

**Test.** `a_successor_that_retires_again_too_hands_the_accounts_on`.
