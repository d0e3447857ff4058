# A client that stays throttled

**Found by** a model that traced [a large drill](../measurements/why-four-large-drills-are-late.md). It is still open, and release 0.7.0 has the same code.

**How it showed.** After a pause of two seconds, `full/hotstuff-liars-scheming` mostly committed 5,000 to 14,000 of its 20,000 transfers a second while cores were idle. Waits grew to 14 s.

**Cause.** A client keeps a window of submissions (`crates/client/src/backlog.rs`). Each `busy` takes one place away, and eight receipts add one. Validators said `busy` 95,730 times in that run, against 401,268 receipts, so the window stayed at its floor.

The floor is 1,000 places and the receipts of the last 250 ms, which is meant to be a usual wait. While payments take less than that, the window can grow without limit whatever validators say.
If they take longer, the rate settles near 1,000 divided by the excess. Among 16 liars `hotstuff` needs about 0.3 to 0.5 s, which gives rates like the drill's.

The record does not hold the window, so this is inferred from the waits, the counts of `busy` and the test. Why honest validators went on saying `busy` was not traced.
It is likely that the client's payments kept moving to stand-ins, whose windows of admission were still narrow.

**Why it is not fixed.** The floor would have to follow the network's wait.

- If it followed the present wait, it would always equal the number of places in use. The window could then never shrink, and [an overload would feed itself](../decisions/overload-fed-itself.md) again.
- If it followed the wait before the backlog, it would gain little, since that was about 0.3 s in this drill.
- A longer fixed time lets every client press harder in a true overload. Only runs at the night's load could show what that costs, and we had none.

**Test.** `backlog::tests::nor_does_it_where_payments_take_half_a_second` is expected to fail. Its client reaches 7,064 of 20,000 submissions a second.
