# One list was cut in two ways

**Found by** a model that checked a record of clients' requests.

**How it showed.** `submit_in_order` was told `conflict`, and had yet paid 2,000 lines of a list again. And `submit` called 1,000 lines `settled` that a program with other parts had never sent.

**Cause.** A job's digest covers the list and not its cut, and the ledger takes a part after any part of that job. So a part that went ahead of a conflict was ordered behind the other sender's last one.
The command took a part for its own if the job and the number of outcomes agreed.

**Fix.** A series sends parts ahead only once the receipt of the part before is that of its own id. The command sends nothing, and exits with 4, if a part of its job has another length or a further payer.

**Tests.** `no_part_of_a_series_goes_ahead_of_one_that_another_sender_has_cut_otherwise`, and `a_list_that_a_program_has_begun_in_other_parts_is_neither_paid_again_nor_called_settled`.

**Cost.** One more commit for each payer with over 2,000 lines. A rerun of a series waits a round trip for each part.

**What is left.** A program that itself sends a part without the receipt of the one before can still pay lines twice, and so can two senders at once whose cuts begin alike. The ledger cannot tell: nothing that is signed
says what the part before held. It takes a new field in a name, which would mend no program that exists. The libraries could remember conflicts for `submit`, within one process; I did not get to that.
`known_bug_a_program_that_sends_a_part_after_one_that_was_a_conflict_pays_lines_twice` shows it.
