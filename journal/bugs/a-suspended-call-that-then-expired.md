# A call that met a suspension and then expired

**Problem.** The banking drill with a loss failed its check of progress for one call of 24,911. The call began about 6.6 s after the recovery's block, just before the members resumed.
It was told `paused: its minute has passed, so it can no longer settle`, and had no effect.

**Cause.** The client gives that answer when validators first refuse a submission for now, and later call it expired. It keeps the first cause, so that a caller does not sign anew for ever.
The run lasted only 26 s, so its minute had not passed. The record was gone, but a model that did not write the change found one way to that answer: a payment with a deadline of up to 60 ms, which the drill sends on purpose.
The drill excused a refusal for now only with the ending "It can still settle". A pause used to last a moment, but accounts now stay suspended for the 7 s in which `recover submit` waits, so the other ending has become likely.

**Change.** The drill takes either ending, under the same conditions. Its replay must show the pause or the suspension when the call began, and the call must have had no effect.
That reviewer found our first form looser than the old check, so the new ending also needs a deadline that fell within the call.
A plain `expired` has always counted as a final refusal there, so no answer passes that says less than before. The drill's limits, load and seed are unchanged.

**What remains.** The client's words name the minute whatever has ended the submission.
