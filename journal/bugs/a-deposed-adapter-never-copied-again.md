# A deposed adapter never copied again

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** After a planned failover under load, the first adapter showed `warm` 1 and `mirrored` 0. Promoted back, it had none of five
recalls.

**Cause.** The new fence ended a payment in flight, so the adapter forgot its account's key. A standby never pays, and so never read it again. The
mirror took the empty entry for another adapter's key, and found no address.

**Fix.** The mirror asks for the key as a payment does, which reads it again. The alert `StandbyDoesNotCopy` is new.

**Tests.** `an_adapter_that_is_deposed_while_it_pays_copies_its_successors_messages` in `iso_mirror.rs` in `crates/cli/tests/paying/adapter`.
