# A list that had been paid was called a conflict

> Superseded by [Names that count lines](../decisions/names-that-count-lines.md).

**Found by** a model that checked a record of clients' requests.

**How it showed.** `submit` paid a list with two payers. A program then sent the same list under the same name, and was told `conflict`, which invites a new name and a second payment.

**Cause.** The command sends each payer's lines apart, so the two share the name and the job, but no contents. Neither client looked at the job after a `conflict`.

**Fix.** For a whole list with several payers, both now read the name at every payer. If any use is that list's, Python gives `AlreadyFinal` with each line's outcome, or `Unanswered` while the file is unfinished.
Rust has no error that carries outcomes, so it gives `Unknown`, and says how to get them.

**Tests.** `a_program_is_not_told_conflict_for_a_list_that_has_been_paid_as_a_file` and `test_a_list_that_the_command_has_sent_payer_by_payer_is_no_conflict`.

**Cost.** One read after such a conflict.

**The other way round.** `--only-refused` could not pay a further payer's lines of a program's submission, and blamed a changed cell. That was [mended later](a-further-payers-refused-line.md).
