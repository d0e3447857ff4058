# An earlier try of a join took effect after a refusal

**Found by** a model that checked the promises of release 0.7.0.

**How it showed.** A join ended in `unknown`, and its rerun was `insufficient_funds`. Once the account was funded, the first try arrived and settled the deal.

**Cause.** Joins and accepts share no name, so nothing tied two tries together.

**Fix.** From [version 4](../decisions/what-version-4-must-change.md) on, such a refusal leaves a memo among the ids, and tries with earlier ids are `expired`. Each second has its own key, since thousands of memos under one key would slow every look-up.

**Test.** `a_refused_join_ends_an_earlier_try` was the expected failure. `a_refused_accept_ends_the_earlier_tries_for_good_and_no_later_one` shows both versions.

**What the fix caused.** An id may be dated 5 s after its block. So a later try from a machine with a slower clock could have an earlier id, and was `expired`.
The client now signs an expired join or answer anew every half second, until 5 s have passed. It asks for a block before each try, since a slow machine dates its ids by the newest block. That is safe, as `expired` is final and the ledger takes a join or an accept only once.
`an_accept_from_a_slow_machine_follows_a_refused_one_from_a_fast_machine` and `a_join_follows_a_refused_one_from_a_fast_machine` failed without that.
Dating the new id 5 s ahead would have saved the wait, but validators judge their clocks by payers' ids.

**Cost.** About six look-ups for each single join or accept. A later try from a machine with a slower clock can take 5 s longer. Submissions of several lines are not covered, since each line would add a memo, and nor is a named join that a pause leaves out of its block.
