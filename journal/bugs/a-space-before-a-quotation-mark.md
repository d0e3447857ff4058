# A space before a quotation mark changed the reference

**Found by** a model that tested the payer's commands on real processes.

**How it showed.** `1, 8, 3100, "January, with bonus"` paid with the reference `"January`.

**Cause.** The CSV reader sees a quotation only at a cell's first byte, and cells were trimmed afterwards.

**Fix.** Such a cell refuses the file, in any column. Skipping the space would have changed what a file that is half paid stands for.

**Test.** `a_space_before_a_quotation_mark_is_refused`.

**What failed.** At first the refusal came before the name was looked up. A model that tested the fix found that a job which 0.5.0 had begun
could then not be finished, and that the advice led to paying twice. Such a job now keeps its first reading:
`a_file_with_a_space_before_a_quotation_mark_pays_only_if_an_earlier_release_has_begun_it`.

**Cost.** Such a file must be mended by hand.
