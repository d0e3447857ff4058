# An acknowledged recall was lost with its receiver's database

**Found by** a model that read the limits of release 0.9.0.

**How it showed.** A recall that had got `COMP` was gone after the receiver lost `notices.db`, or promoted a standby that lagged. Nothing listed it as
missing.

**Cause.** The acknowledgement ended the sender's duty, although the sender kept the notice for `keep_days`. The chain shows which messages of
payments are due, but no notices.

**Fix.** The sender keeps asking which of its notices the receiver lacks, and delivers those again. [The
decision](../decisions/a-sender-answers-for-its-notices.md) has the options and the costs.

**Tests.** `a_delivered_recall_comes_again_by_itself_to_a_bank_that_has_lost_its_database` in `iso_notices.rs` in `crates/cli/tests/paying/adapter`,
and `recalls_beside_release_0_9.py`.
