# Three faults in the list of notices

**Found by** two testers, both models, on release 0.9.0.

**How it showed.** A recall in UTF-16 was listed in UTF-8 under its old declaration, which parsers refuse. In a chain of payments under one UETR, one
bank's 16 recalls used up the next bank's. And `after=now` was `malformed`.

**Cause.** The text was stored as it came, the count ignored the other bank, and the route lacked that case.

**Fix.** The sender's adapter replaces a declaration of another encoding before it hashes the text. The receiver must not, or the signature of a
sender on 0.9.0 would fail. The count goes by both banks.

**Tests.** `a_recall_in_utf_16_is_listed_as_utf_8_and_the_list_can_begin_now` and `one_banks_recalls_leave_room_for_the_next_bank_of_a_chain` in
`iso_notices.rs` in `crates/cli/tests/paying/adapter`.
