# A former branch's message went to its head office at another member

**Found by** a model that read the code.

**How it showed.** A branch had an entry of its own, and was then dropped from the directory. A recall or a reminder, which anybody may send, had an adapter post the branch's message, with its names and IBANs, to the head office's adapter.

**Cause.** A branch that is not listed counts as its head office, also for a payment from the time when it was listed.

**Fix.** One function now chooses the adapter for every delivery, reminder and recall. For an unlisted name, it takes only an adapter that serves an account at the line's member. An adapter elsewhere could never have filed the message.

**Test.** `the_message_of_a_former_branch_does_not_go_to_its_head_office_at_another_member` fails with the program from before. It also failed with a first fix, which checked the name but then fell back on the former account's adapter. That was the head office's too.

**Cost.** Such a message takes two further proved reads if the entry lacks the line's account. A head office at the branch's own member still gets it, as it does for a branch that was never listed.
