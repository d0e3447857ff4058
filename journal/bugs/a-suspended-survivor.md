# A suspended survivor calls an undone payment settled

> Superseded by [Freshness is a proof](../decisions/freshness-is-a-proof.md).

**Found by** a model that tested the fix for a paused survivor. **It is open, and no cure has been tried.**

**How it showed.** A validator slept through an accepted loss. Just after it woke, `receipt --validator 0` called the undone payment settled, in 6 runs of 6. The suspend was imitated by a pause that the monotonic clock left out.

**Cause.** The ages of peers' attestations, of the status and of the gateway's verdict are all measured by a clock that stops in a suspend.

**To try.** Measure them by `CLOCK_BOOTTIME`. The gateway should also read the clock before it asks for the status, not after.

**Test.** `scripts/known-issues/issue_suspended_survivor.py` is expected to fail.
