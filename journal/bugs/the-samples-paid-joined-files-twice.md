# The sample services paid joined files twice

> Superseded by [Paying exactly once, in one place](../decisions/paying-exactly-once-in-one-place.md).

**Found by** a model that ran the Python sample on two spreadsheet files, joined.

**How it showed.** The second file's byte-order mark stayed in a name, which was therefore new, and that invoice paid again. The Rust sample also kept quotation marks.

**Fix.** Both drop a mark at the start of any line, and refuse a name with anything but letters, digits, spaces and `._-`.

**Test.** The test of Python's sample now reads joined files, and a name with an invisible character. The Rust sample is only compiled.

**Cost.** The samples refuse names with other characters, which they used to pay.
