# A list that 0.3.0 began in other parts

> Superseded in part by [Names that count lines](../decisions/names-that-count-lines.md).

**Found by** a model that tested [the further payers' copies](further-payers-of-earlier-releases.md).

**How it showed.** Under 0.3.0 a program sent the first 2,000 of 4,000 lines, with two payers in turn, and died. After the upgrade `submit` called all 2,000 lines of the first payer `settled`, of which 1,000 were paid.
`--only-refused` exited with `not_found` for a further payer's line of that release.

**Cause.** The command took a use for its own part if the job and the number of outcomes agreed, and no further payer's record spoke against it. It knew such a record by its missing result, which the ledger's own
records from version 1 lack too.

**The same mistake elsewhere.** Under any release, a program's part with as many lines as the command's passed for it. With one payer and 2,001 lines, the command paid one line twice and another never.
A network that has lost the further payer's record would have shown the first fault under 0.5.0 as well.

**Fix.** The ledger has always kept a hash of each named submission's contents, and `GetNames` now gives it. The command works out the hash of its own part, so it no longer guesses. The answer also says whether the
payer was a further one, for `--only-refused`. Marking further payers alone was the first idea, and would have left the other two cases.

**Tests.** `lists_that_a_program_sent_under_the_old_release_are_reported_as_they_were_paid`, on a new sample of 0.3.0, and `a_programs_part_with_as_many_lines_as_the_commands_is_not_taken_for_it`.

**Cost.** An answer has about 12 bytes more for each use, in a new field that older clients skip. Against an earlier build's validators the command falls back on the number of outcomes.
