# Witnesses were called liars while their carrier caught up

**Found by** a model that tested the clients on real processes. Release 0.7.0 has it too.

**How it showed.** A client reached one validator, which was catching up across a change of epoch. `outcome` of a settled payment gave `wrong` and exit 1 in 61 of 2,637 calls. A script could take that for a refusal.

**Cause.** The laggard carried the others' testimony, but lacked the handoff to their epoch. A missing handoff counted as the witness's lie.

**Fix.** A missing handoff is `behind`, in every read. `outcome` exits with 4 if answers are really false.

**Test.** `a_witness_is_no_liar_because_its_carrier_lacks_a_handoff`. It was seen to fail without the fix. The new exit status has no test.

**Cost.** A liar that claims a later epoch is called behind, which it could always have said itself.
