# An earlier try of a join took effect after a refusal

**Found by** a model that checked the promises of release 0.7.0.

**How it showed.** A join ended in `unknown`, and its rerun was `insufficient_funds`. Once the account was funded, the first try arrived and settled the deal.

**Cause.** Joins and accepts share no name, so nothing tied two tries together.

**Fix.** From [version 4](../decisions/what-version-4-must-change.md) on, such a refusal leaves a memo among the ids, and tries with earlier ids are `expired`. Each second has its own key, since thousands of memos under one key would slow every look-up.

**Test.** `a_refused_join_ends_an_earlier_try` was the expected failure. `a_refused_accept_ends_the_earlier_tries_for_good_and_no_later_one` shows both versions.

**Cost.** About six look-ups for each single join or accept. A later try from a machine with a slower clock can be `expired`, and must be run again. Submissions of several lines are not covered, since each line would add a memo, and nor is a named join that a pause leaves out of its block.
