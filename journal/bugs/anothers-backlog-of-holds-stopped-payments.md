# Another member's backlog of holds stopped payments

**Found by** a tester, a model, on release 0.9.0. Release 0.8.0 has it too.

**How it showed.** 600,000 holds of one member expired together. Another member's file of three lines, one of which lacked funds, paid nothing and ended with `full`. Its adapter gave 504 for funded payments that shared a submission with an unfunded one.

**Cause.** A line that lacks funds waits if overdue money would fund it. During any member's backlog, all that any payer had held counted as overdue.

**Fix.** From version 6 on, that counts only for payers whose own member has releases left over after this proposal. For all others the proposal's own releases are listed exactly. Asking only whether the member has any overdue record
would have stopped a member with a steady trickle of them.

**What remains.** A fate is part of execution, so version 5 keeps the bug. A client could sign apart what seems to lack funds, but must never split a submission after `full`, since those bytes can still settle.
In version 6, one customer's backlog still delays such a submission of another customer of the same member. Ending that takes an index of overdue money by payer, which every hold would pay for. It was not tried.

**Tests.** `from_version_6_on_no_payment_waits_for_the_backlog_of_another_member`, `a_payment_waits_for_its_own_release_beside_the_backlog_of_another_member`, and the expected failure
`known_bug_a_payment_that_lacks_funds_waits_for_the_backlog_of_its_own_member`.
