# An idle adapter with a fast clock says that it is ready

**Found by** a model that tried [the fix for a false 503](a-paying-adapter-said-that-nothing-commits.md) on real processes.

**How it showed.** Two of seven validators were down and a hold was open. Three validators and the adapter had clocks that were an hour fast. `/v1/status` said 200, but a payment waited. The adapter said 503 only after that payment had waited for about 25 seconds. No money is at risk.

**Cause.** The adapter tells a stall by asking for a block that is dated just after the latest one. The network can make that block without ending the hold, while a payment that is dated by the fast clock must wait.

**Why it is open.** Taking the validators' `awaits_clocks` for a stall got this case right, but took adapters that could pay out of service, which was worse. So that fix stays.
The flag could count only for an adapter whose own clock is near the validators' median. We did not try that, since there was no time left to have it tested before the release.

**Test.** `scripts/known-issues/open/idle_adapter_says_200_while_its_clock_waits.py` is the expected failure.
