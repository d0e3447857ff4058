# Replaced fault tests, and a reading of the heirs

Several fault tests were changed on the way to 0.7.0. A reader who had not made those changes compared each with its older form.

| Test | As strict? | What followed |
|---|---|---|
| `slow_machines_do_not_lead…` | No. It dropped the check of the panel, and allowed one more open payment than usual. | The allowance is gone, and it passes. The old test is back as an expected failure. |
| `a_flood_of_reads_shrinks…` | No. It tests late validators, and the old one tested a busy one. | The old test is back as an expected failure: all 200 reads spill over, where it allows 59. |
| `empty_disks_copy_a_leavers_backup…` | No. It demands a refusal where the old one demanded a recovery, [by design](a-scripted-year.md). | The old test stays out, since both cannot hold. The case of two empty disks had been dropped too. It is back, and passes. |
| `a_receipt_checks_offline…` | Nearly. No edit is believed, but the product's own code chose which edits were excused as a later format. | At most three may now be excused. One of 65 is. |
| `operating/checkpoints.rs` | Nearly. Nothing checked any longer that movements which cannot be proved end as `pruned`. | That check is back, on data of 0.6.0, and passes. |
| `turns.rs` | Yes, by reading. No assertion changed. One peer now begins at a snapshot, and an expected failure tries 19 segments, which include the old 8. | Nothing. |
| `many_names_take_few_calls…` | The history shows no change to it since it was written. | Nothing. It passed its one run. |
| The strangers' conviction | The test lost no case, but the engine excused a stranger in a message of a later epoch. | A message of the next epoch is now kept, and convicts its sender when that epoch begins. Conviction at once is an expected failure. |

We tried to pass the old test of slow machines by unseating them again. It then passed, but two tests of waits failed: those of members that stutter and of four starved followers. That agrees with [the earlier figures](../decisions/a-few-late-machines.md), so we undid it.

## Heirs

We found no fault of safety in `succession.rs`. An heir changes whose proposal a validator takes as its tip's child. It changes neither the tip nor the lock, and a validator still prepares one child of each tip.
In 36 simulated runs with 4 to 13 validators, liars named rival heirs, and no view had two chains.

Two faults of liveness are mended, and `heirs.rs` tests both:

- A validator that alone had been told of an heir followed it for the rest of the view. It now follows whomever its tip names.
- A liar could have an honest validator blamed by naming it just before the deadline. A leader now answers for its heir's first two seconds.

A new test draws each machine's loss of processor time anew every two seconds. It fails, because the view changes in the third spell. We did not find out why, so it is an expected failure, and its bound on changes of leader is never reached.
