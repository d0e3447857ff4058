# One list was cut in two ways

**Found by** a model that checked a record of clients' requests.

**How it showed.** `submit_in_order` was told `conflict`, and had yet paid 2,000 lines of a list again. And `submit` called 1,000 lines `settled` that a program with other parts had never sent.

**Cause.** A job's digest covers the list and not its cut, and the ledger takes a part after any part of that job. So a part that went ahead of a conflict was ordered behind the other sender's last one.
The command took a part for its own if the job and the number of outcomes agreed.

**Fix.** A series sends parts ahead only once the receipt of the part before is that of its own id. The command sends nothing, and exits with 4, if a part of its job has another length or a further payer.

**Tests.** `no_part_of_a_series_goes_ahead_of_one_that_another_sender_has_cut_otherwise`, and `a_list_that_a_program_has_begun_in_other_parts_is_neither_paid_again_nor_called_settled`.

**Cost.** One more commit for each payer with over 2,000 lines. A rerun of a series waits a round trip for each part.

**The rest of it.** A program could still `submit` a part after a conflict, and two senders at once could overlap if their first parts were alike. Each client now notes the parts that it has been given, until they have receipts.
A part waits for the calls of the one before. If those failed, it goes only if the chain holds one of their ids there, or another job's part, after which the ledger refuses it. A series sends ahead only behind
a full part of the same payer: no other cut can have come further, so what follows repeats no line. If that full part is then a conflict, the error is `Unknown`, as later ones may have settled.

**Wrong guess.** A part whose own place is taken seemed safe to send, since the ledger only answers it. But with lines that are all alike it gets the other sender's receipt, and that frees the next part.

**Its tests.** `a_program_that_sends_a_part_after_one_that_was_a_conflict_pays_no_line_twice`, `two_senders_at_once_whose_cuts_begin_alike_pay_no_line_twice`, and `test_a_list_that_another_sender_has_cut_otherwise_is_not_paid_again`.

**Its cost.** Smaller parts take a commit each, and their ids can expire in a long series. A named submission is hashed once more. A part that fails is remembered until it gets a receipt, and a client that has tried two cuts goes on with neither.

**What is left.** A client that is given a later part alone knows only the list's digest, so it cannot tell what the part before should hold. Nor can the ledger. It takes a new field in a name, which would mend no program that exists.
`known_bug_a_client_that_is_given_only_a_later_part_of_another_cut_pays_lines_twice` shows it.
