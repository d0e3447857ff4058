# Zeroed bytes swallowed the lines of a file

**Found by** a model that followed up leads from reading the code.

**How it showed.** A file of 5,000 lines whose end was zeros paid 2,587 and exited with 0.

**Cause.** The zeros fell in a column that only describes, and that may hold anything.

**Fix.** A zero byte anywhere refuses the file, before it is cut into rows.

**Test.** `a_file_with_zeroed_bytes_is_refused_wherever_they_lie`.

**Cost.** None.
