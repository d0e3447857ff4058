# A member's named orders had no daily limit

**Found by** a model that sent useless named orders: 29,000 to 44,000 a second, each of which keeps 89 bytes on every disk for good.

**Cause.** `admit_name` limited only accounts' names. A validator's key could also put a name on a rejoin, and so spend its operator's names.

**Fix.** Under the [revised rules](../decisions/revising-the-ledgers-rules.md), a member has 1,000,000 names a day for each of three purposes, and a refused order counts as 100. A rejoin or an upgrade may have no name.

**No lock-out.** Orders without a name are not counted. Motions and offline orders always have one, so the purposes are kept apart, and a new operator key starts afresh: a thief of the old one could
otherwise have kept its successor from signing offline until midnight.

**Wrong guesses.** Counting only refused orders leaves freezing and thawing in turn. Sparing every freeze that takes effect leaves named freezes between unnamed thaws.

**Tests.** `a_members_orders_that_change_nothing_run_out_of_names`, `a_members_orders_have_names_for_each_purpose_and_anew_each_day` and `a_thief_of_a_key_leaves_the_next_operator_key_all_its_names`.

**Cost.** 12 bytes of state for each member. A member can still add 3,000,000 names a day, which is about what its accounts' share allows.
