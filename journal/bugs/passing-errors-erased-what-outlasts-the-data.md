# A passing error could erase `epochs` or `withdrawn.json`

**Found by** a model that read the code.

**How it showed.** Nobody saw it on real processes. A start that could not read one of these files took it for empty, and later wrote over it. A failed write of `withdrawn.json` was not reported.

**Cause.** Every error was treated as damage.

**Fix.** Only wrong contents and errors of the medium, such as EIO, count as damage. Any other error stops the start. A failed write of `withdrawn.json` is logged once, and tried again at each look.

**Test.** `only_damage_lets_the_file_count_as_none` and `a_failed_write_is_noted_and_tried_again_and_a_failed_read_is_not_an_empty_file`. Both need the new signatures, so they were not run before the fix.

**Cost.** A validator that may not read one of these files no longer starts.
