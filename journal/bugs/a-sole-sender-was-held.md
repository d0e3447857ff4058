# A sole sender was held

> Superseded by [Names that count lines](../decisions/names-that-count-lines.md).

**Found by** a model that tested [the rule for parts](one-list-cut-in-two-ways.md), which had caused it. Nothing was paid twice, but three kinds of list could not be finished.

| How it showed | Cause | Fix |
|---|---|---|
| A payer first appeared in part 2 and led part 3, which was told to send part 1 first. | The client wanted every earlier part of the first payer. The ledger wants only the last. | A payer that is known to have been a further one may have gaps. All its other parts are still looked up. |
| After a recovery that lost nothing, a part with a line like an earlier one was never sent. | The client forgot all jobs at any recovery. | It keeps a job whose blocks all lie before the chains part. |
| Python with `cross_check=False` could not resume a job. | It asked more validators than it could reach. | It asks one, as Rust's `only` does. |

**Weighed.** Gaps for any payer would be simpler. But a look is not atomic, so a part that is ordered during it would pass for a gap.

**Tests.** `a_payer_that_first_appears_in_a_later_part_may_lead_the_next` and `an_idle_client_trusts_its_receipts_for_parts_only_if_a_recovery_has_kept_them`, in Rust and in Python, and
`test_a_client_that_reaches_only_its_own_validator_resumes_a_list`.

**Cost.** A payer's gaps are looked up again for each part that it leads. A new client that begins at such a part still needs the parts from 0, and says so.
