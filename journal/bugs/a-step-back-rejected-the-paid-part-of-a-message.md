# A step back rejected the paid part of a message

**Found by** a tester, a model, in the fix of [one transaction that rejected its whole message](one-transaction-rejected-its-whole-message.md). No release has it.

**How it showed.** The new adapter paid the good transactions of a message in which another lacked a bank. After a step back, 0.9.0 gave the repeat `RJCT` as a whole, so the bank would pay again.

**Cause.** A rule became looser at once, although 0.9.0 may still be asked about what it lets pass.

**Fix.** Until version 6 is active, no transaction of such a message is paid anew. One that has been paid still gets its true status.

**Test.** `an_incomplete_transaction_lets_no_other_be_paid_while_an_adapter_can_step_back` in `crates/cli/tests/paying/adapter/verdicts.rs`.

**Cost.** Until then the bank must mend the message or send its transactions apart, as with 0.9.0.
