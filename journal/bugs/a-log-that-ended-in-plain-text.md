# After a failure, the log ended in plain text

**Found by** a model that made a real validator's writes fail.

**How it showed.** A line `error: ...` followed the JSON line `stopped`, so a script that read the last line failed just when there was an error to read.

**Cause.** The command printed the error that the log had already given.

**Fix.** It no longer does once the log has said `stopped`. An error before the validator or observer could start is still printed as text.

**Test.** The test of a failed write in `validator_process/main.rs` now reads the last line. It failed without the fix. A test in `rolling.rs` had relied on the plain line, and now reads the same words from the JSON.

**Cost.** None is known.
