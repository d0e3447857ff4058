# Tags in payment files

**The problem.** A bank's file has a UETR on every line, but only single payments and programs could carry one. Release 0.6.0 passed over a column `tag` in silence,
and over `uetr` when told to. A job's digest covers tags, so reading those columns makes an old file another job. Its rerun would pay nothing, but it would be told that
"a new payment needs a new name", and under a new name it would pay twice.

| Option for such a rerun | Why it was or was not chosen |
|---|---|
| Read the columns only if an option asks for that | A forgotten option would drop the tags, or every bank would need it for good. |
| Leave tags out of the digest | Tomorrow's file with the same amounts and new UETRs would pass for a repeat. |
| After a conflict, look for the same payments without their details | Chosen, and the only one that was built. It costs one more read, and only after a conflict. |

If an earlier release has begun that plain job, the command finishes it without the tags, and says so. If this release has, the file has really changed, and the command refuses it
with advice not to take a new name. It also refuses if the file has links, since linked lines must not be finished one by one. A column `tag` that holds words is refused until it is ignored.
Three such files were paid by the real 0.6.0 and run again after the upgrade, with and without `--ignore-column`. Each line was paid once.

**Links are labels.** The signed bytes mark each line that is linked to the next. In a spreadsheet, deleting a group's last row would then join it to the next group. So a file gives each group a label under `linked_group`.

**Results have the new columns only if their file has details**, so the results of a plain file are as they were.

Checking each operation against each interface showed three more gaps, which are closed. Statements and feeds did not show links, `audit` counted neither tags nor links, and `submit` took no deadline or fence.
Two remain. Python cannot make the motion that adds a currency, or any other motion. Raising a fence and opening accounts move no money, and have no row in a statement.
