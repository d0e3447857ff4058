# An older adapter still stopped its standby

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** One had raised its fences anew on a full disk, and took them back later. Another had no fence, and took one for a mere look-up.

**Cause.** Fences that no tenure had used were not compared with those that stood. A look-up began a tenure for any key without a fence.

**Fix.** From its first tenure on, an adapter gives way to whoever overtakes a fence that it has raised. Without any fence, it answers such a look-up with `wrong_key`.

**Test.** `an_adapter_that_has_raised_its_fences_on_a_failed_disk_does_not_take_them_back` and `a_look_up_at_an_adapter_without_a_fence_stops_no_standby`. Both were seen to fail with the program from before the fix.

**Cost.** None.

**A second fix.** A payment at an adapter without a fence still took the key from its standby, since it had no number of its own to compare. A fence's number cannot say when it was raised, since it may lie ahead of the clock.
So the adapter notes the raises in its member's feed, and gives way if a key's fence has come since its own first tenure. `a_payment_at_an_adapter_without_a_fence_stops_no_standby` fails without that.
