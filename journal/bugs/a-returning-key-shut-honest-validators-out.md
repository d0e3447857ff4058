# A returning key shut honest validators out

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** A member sent each validator lists of payments, each with two orders that moved its account to another key and back. All four validators then answered `busy` to everybody for 41 to 72 s.

**Cause.** The gateway passed each list, the ledger called it `Fenced`, and the engine charged that as junk to the honest validator. Its peers then took none of its batches. This was the third time that the
ration had hit honest validators, after [a stall](a-stall-used-up-the-ration.md) and [new keys](new-keys-used-up-the-ration.md). Two more fates were charged that no gateway can foresee.

**Fix.** The rationing of junk is deleted. A fourth excuse would have left those two. It never stopped a liar either, who could fill its turns with `OutOfOrder` or with transfers of nothing, which were never charged.
The gateway still refuses junk, and origins still take turns. The longest gap is now 0.4 s.

**Cost.** A lying validator can have junk ordered and stored as fast as it could have payments ordered, until it is pruned. Validators of release 0.9.0 go on rationing until they are upgraded.
The metric `limited_seconds_total` no longer has the limit `ration`.

**Tests.** `payments_that_lose_a_race_with_a_returning_key_do_not_shut_their_validator_out`. The tests that demanded a ration went with it, and `a_validator_that_sends_junk_keeps_no_other_waiting` checks what it was for.
