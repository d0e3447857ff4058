# Python and another cut of an old list

> Superseded by [Python as a binding of the Rust client](../decisions/python-as-a-binding.md).

**Found by** a model that checked a record of clients' requests after an upgrade from 0.3.0.

**How it showed.** Release 0.3.0 had paid a list of two lines. Python sent the first line alone under the same job, waited out its timeout, and raised `Unanswered`. Rust said `conflict` at once.

**Cause.** Python asked for the first use's receipt by its id, and took one with other lines for a lie.

**Fix.** It takes the receipt that has that id, and then compares the contents, as Rust does. That costs nothing.

**Test.** `test_another_cut_of_a_list_that_version_1_paid_is_a_conflict`.
