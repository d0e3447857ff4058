# An overload left submissions unanswered

**Found by** [the runs of 0.7.0](../measurements/runs-of-0-7.md), where 495,164 submissions got no answer at twice the capacity.

**How it showed.** Four validators on one core, under `bench --overload 10`, left 0, 1,730 and 3,332 submissions unanswered. The reason that it named was that a validator "has fallen silent".

**Cause.** A starved validator missed its pulses for a moment, so the client ended its stream. A payment then turns to another validator. But in an overload `bench` offers each submission once, and all the answers that were still to come were lost.

**Fix.** The client still suspects that validator, but keeps the stream while an offer waits on it. Payments on that stream move as they do from any suspect.

**Test.** `an_offer_gets_the_answer_of_a_validator_that_was_silent_for_a_while`. Six further runs on one core left nothing unanswered, though the machine's other load differed.
With one validator paused for 1.5 s in the surge, the old build lost 722 and 274 answers. The new one answered all in one run. In the other, `bench` counted 470, and the reason that it named was the thawed validator's answer `behind`.
The run on separate machines was not repeated, so its cause is inferred.

**Payments that try again.** [Earlier runs](../decisions/late-helpers.md) left up to 100 of those unanswered. Commit e4b8cff3 has since stopped the client from sending one too late for its answer.
`bench` also counts a payment as unanswered if it was told `busy` until its timeout, since its outcome is then unknown. In three runs at 60,000 a second on two cores it counted 133,540, and a patched build showed that the last answer of each was `busy`.

**Cost.** None is known.
