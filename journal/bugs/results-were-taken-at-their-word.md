# A file of results was taken at its word

**Found by** two models, one testing the payer's commands and one following up leads.

**How it showed.** `--only-refused` paid a line twice if its row was there twice, and paid a settled line again if its status had been
overwritten. Results without `height` passed for a new file, on the command's own advice to ignore `status`. By reading, a reference
`000123` that a spreadsheet had saved as `123` was paid so.

**Cause.** The command compared only each part's id with the chain, though the answer held every outcome. It knew results only by two
columns together.

**Fix.** Each refused line is its payer, id and index. The file is refused if one is there twice, or if the chain does not show it as
refused. Results are also known by their cells, whatever is ignored. A reference that looks like a number or a date is compared with the
first receipt, and refused if its form has changed.

**Test.** `the_chain_and_not_the_results_file_says_which_lines_are_unpaid`,
`results_are_known_for_what_they_are_whichever_columns_they_have_lost` and
`a_reference_that_a_spreadsheet_has_rewritten_is_told_from_one_that_was_mended`.

**What failed.** An apostrophe before such references would keep them text, but would break every program that matches results by reference.

A model that tested the fix found three faults in it. The comparison of references waited for a validator that was down, where the others had pruned.
It stopped a job that 0.5.0 had begun with the rewritten reference. And a payer's own `status` column could no longer be ignored. All three are mended.

**Cost.** `--only-refused` needs the column `index`, and fetches a receipt for each part with such a reference.

**What is left.** Once the first block is pruned, no reference can be compared. Nor can an outcome of release 0.3.0, which kept none.
