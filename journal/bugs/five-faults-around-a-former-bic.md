# Five faults around a former BIC and a repeated header

**Found by** a model that tried the fixes for [old BICs](a-new-adapter-did-not-know-the-old-bic.md) and [marks](a-line-did-not-show-its-group-header.md) on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A branch got a BIC of its own, and a standby paid its `TxId` again. | The first message's name fell back to the head office, so the line passed for another bank's. | A paid message's name goes to the BIC that has replaced it. On other adapters' word alone, it counts as unknown. |
| Returns to that branch were refused, or went to its head office. | The same. | The same, and a return goes only to the bank that has the original's payer's present account. |
| A standby rejected the repeat of a paid return while the other bank's adapter was down. | It took silence about old BICs for the answer that there are none. | It answers `PDNG` until that adapter has answered. |
| A standby never delivered a repeat with a UETR and another date. | The mark made it pass for an unpaid try. | Under a UETR, only a copy from before the payment's block counts as one. |
| A standby refused a message whose key had a former BIC. | Only the payer's side asked for old BICs. | The payee's side asks too, if no key that it knows fits the line. |

**Tests.** `a_branch_with_a_bic_of_its_own_is_not_taken_for_its_head_office`, `a_return_under_a_former_bics_key_comes_to_one_standby_and_is_not_rejected_by_another` and `a_reminder_brings_a_repeat_that_has_the_uetr_and_another_date`. With the program from before, the first and the last failed, and the second had not got its delivery after 100 s.

**Cost.** A return that names an unknown `TxId` gets `PDNG` in place of `NOOR` until the other bank's adapter has once answered.

**A second fix.** If that adapter answered but had never had the old BIC either, the paid return was rejected. A return without a UETR is now also looked for by its amount and reference among the member's returns, and known by its digest.
`a_paid_return_is_not_rejected_although_no_adapter_knows_the_former_bic` was the expected failure. The search has an index of only the returns, and building that reads all lines once at the first start after the upgrade. On two million made-up lines in memory, that took 0.3 s of processor time. SQLite's check of the same table, which 0.7.0 runs after any reboot, took 3.8 s.
