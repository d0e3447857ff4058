# One list was cut in two ways

> Superseded by [Names that count lines](../decisions/names-that-count-lines.md).

**Found by** a model that checked a record of clients' requests.

**How it showed.** `submit_in_order` was told `conflict`, and had yet paid 2,000 lines of a list again. And `submit` called 1,000 lines `settled` that a program with other parts had never sent.

**Cause.** A job's digest covers the list and not its cut, and the ledger takes a part after any part of that job. So a part that went ahead of a conflict was ordered behind the other sender's last one.
The command took a part for its own if the job and the number of outcomes agreed.

**Fix.** A series sends parts ahead only once the receipt of the part before is that of its own id. The command sends nothing, and exits with 4, if a part of its job has another length or a further payer.

**Tests.** `no_part_of_a_series_goes_ahead_of_one_that_another_sender_has_cut_otherwise`, and `a_list_that_a_program_has_begun_in_other_parts_is_neither_paid_again_nor_called_settled`.

**Cost.** One more commit for each payer with over 2,000 lines. A rerun of a series waits a round trip for each part.

**The rest of it.** A program could still `submit` a part after a conflict, and two senders at once could overlap if their first parts were alike. So a part came to wait for the calls of the one before, and a series
sends ahead only behind a full part of the same payer: no other cut can have come further, so what follows repeats no line. If that full part is then a conflict, the error is `Unknown`, as later ones may have settled.

That left a client which had not been given the part before. Another model showed that tasks which begin out of order are such a client, that a further payer's own part 0 was never looked at, that a first cut which had
expired blocked a second for good, and that a held part outlasted its timeout.

**One rule now covers all these.** A part goes only if each earlier part on the chain is the client's own, or has no line in common with it. The client reads the others' receipts. Take any line of the part. Its copies on the chain
are all in other parts of this same cut, so with this part there are no more of them than the list has. A part whose own place is taken goes too, since the ledger only answers it.

**Wrong guesses.** A part that has passed seemed to vouch for the next. But another cut may have left a gap with paid lines beyond it, and with lines that are all alike a part gets the other sender's receipt.

**Why lines that are alike must be refused.** The chain holds part 0 = *a a*, and a new client is given part 1 = *a*. If the list is *a a a b*, that is right. If it is *a a b*, cut into single lines, it pays a third *a*.
The two runs differ only in the job's digest, which says nothing without the list. So neither client nor ledger can tell, and the client sends nothing. Given the parts from 0, it can tell.

**Why the ledger cannot compare the part before.** It has that part's hash, but the later part has none to compare. A hint outside the signed bytes would not survive a liar. A hash in the id would do for the ids that Rust's `sign`
makes, but not for Python's parts or stored bytes, and it takes another revision of the ledger's rules.

**Why small parts take a commit each.** For a series to be faster, part *k* + 1 must leave before part *k* is final. Let a second sender have the same parts below *k*, and a longer part *k*. It cannot know of the first sender's parts
that are on their way, so it must be served. The ledger then sees *k* + 1 behind a part of the same job, just as if one sender had made both, and by the argument above cannot always tell. So either such a series is
slow or it can pay twice. It is slow: its later ids are `expired`, and signing them anew finishes it. A rerun sends at once the parts whose places are taken, or it might never get past them.
A lease for the sender of part 0 was weighed. It would bind only senders that use these libraries, and hold a rerun for a minute.

**Tests.** In `files.rs`, those from `a_program_that_sends_a_part_after_one_that_was_a_conflict_pays_no_line_twice` on, and their like in Python's `test_live.py`. `a_part_that_waits_for_those_before_ends_at_its_timeout`.

**Cost.** A client that begins in the middle of a job reads its earlier parts once. Each part of a job is hashed once more, and remembered, up to a limit.

**What is left.** `known_bug_small_parts_take_a_commit_each`. And a further payer need not have earlier parts, so one that is ordered between the client's look and its own part is not seen:
`known_bug_a_further_payers_own_part_that_is_ordered_after_the_look_is_paid_again`. Only the ledger could refuse that, by a revised rule, and it would also refuse one sender's own mix of payers.
