# Three tests that failed now and then

One run of all tests, after the work on overload and reads, failed three that had passed alone. Many copies side by side brought two of them back.
No test's limit or load was changed.

| Test | Cause | Mend | Before | After |
|---|---|---|---|---|
| A light client passes a flood | The flood's large batches lay so far past the window that they had used up the reserve for light clients. A log showed no room in eight validators, as many as failed. We had also suspected a full line, and it was not. The engine told the door its room while further batches still waited in its mailbox, so their room was given out twice. | Waiting batches are subtracted. | 8 of 128 failed | 0 of 256 |
| Unread replies stay in their room | A read's result waited for its caller with nobody charged for it, while the next read began. Its proofs were then encoded on another thread, which could not use their memory again. | A result keeps its place until it is taken. The ledger's thread encodes it, so that work now has the normal priority. | 50 to 72 MiB, with a limit of about 70 | 40 to 64 with the first mend, and 32 to 44 with both |
| A validator could not listen on its port | Probably the probe for a free port, of which a child process that another test was starting had a copy. It was seen once. | The probe stops listening before it is closed. | | |

The first try at the flood mended the symptom: it kept the reserve however far large batches lay past the window. That passed 256 runs too, but a simulated
test rightly failed, since the engine then never closed.

A fourth failed by passing. An expected failure compares the bytes on a slow line with those that 600 payments and their answers need. Answers had become shorter,
which hid the client's copies in seven runs of ten. It now counts only what the client sends, and showed the bug in 16 runs of 16.

A fifth failed in the same way. `busy_expired_after_a_recovery.py` had been given its own load, so that CI could run it. On an otherwise quiet machine that load
did not bring the bug out, although it still shows on a busy one. So the script again runs only by name, and CI does not watch that bug.
