# An honest draft after a start within the process

> Superseded by [Recoveries without dates](../decisions/recoveries-without-dates.md).

**Found by** a model that tested the check of a decision's rank.

**How it showed.** `recover show` refused an unedited decision once a validator that it names had mended a block and started again.

**Cause.** Such a start kept its id and reset its uptime, so the decision looked older than the start.

**Fix.** The uptime is handed on with the id. A status also says how old it is, so that a busy validator does not seem younger than it is.

**Test.** `a_draft_holds_although_a_validator_that_it_names_has_since_mended_its_disk`.

**Cost.** One more field in a status.
