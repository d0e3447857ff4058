# A list that 0.3.0 paid payer by payer

> Superseded in part by [Names that count lines](../decisions/names-that-count-lines.md).

**Found by** a model that tested the fix for [one list by a program and as a file](one-list-by-a-program-and-as-a-file.md).

**How it showed.** `submit` of 0.3.0 paid a list with two payers. After the upgrade, Python sent that list under that name, waited out its timeout, and blamed honest validators.
Had the block been pruned, both clients would have called the whole list final on the first payer's lines alone.

**Cause.** The look-up of old names took the first payer's use for the whole list, since the two share a job. It raised no `conflict`, so the check for a list that went payer by payer never ran.

**Fix.** In both clients, a use with fewer outcomes than the list has lines leads to that check. Rust's `submit_in_order` makes the check too. Python's check raises `UsedBeforeUpgrade` for a list that
is over a week old, as every other rerun does.

**Tests.** `test_a_list_that_version_1_paid_payer_by_payer_gets_every_payers_result` and `names_that_the_old_release_had_forgotten_do_not_pay_again`. Rust's pruned case has no test of its own.

**Cost.** None.
