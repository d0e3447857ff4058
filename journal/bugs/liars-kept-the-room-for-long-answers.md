# Liars kept the room for long carried answers

**Found by** a model that read the code.

**Cause.** An answer of over about 300 KiB borrows from a spare room, which went to whoever came first. Liars could keep it full for ever.

**Fix.** Peers stand in a line, and each may recall the loans of those behind it. One that has had loans for 10 s in all goes to the back, and a first borrower goes to the front. A recall ends only the exchanges that have borrowed.

**Rejected.** Taking room from the largest borrower [would hit the honest answer](../decisions/four-limits-that-stay.md). Waiting for room does not work, since a sender gives up after 3 s.

**Tests.** `liars_leave_room_for_any_answer` was an expected failure, and is otherwise unchanged. `liars_that_borrow_whenever_they_can_spoil_long_answers_only_for_a_turn_each` takes the worst order. No run on real processes has had such liars.

**Cost.** Each liar can still spoil long answers for 10 s, once for every 10 s in which the honest peer has had loans. A read in that time can reach its timeout. When honest peers together overfill the room, one of them must send its answer again.
