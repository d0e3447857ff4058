# A drafter could edit a decision's rank

> Superseded by [Recoveries without dates](../decisions/recoveries-without-dates.md).

**Found by** a model that read the code, and shown on real validators by another.

**How it showed.** `recover show` bore out a decision whose rank had been moved an hour back or ahead. After that recovery an undone payment was made anew, and its old bytes settled too.

**Cause.** An accepted loss [outdates the ids before its rank](refused-lines-that-outlived-their-job.md), unless that lies in the future. `show` allowed any rank from the last recovery's to a day ahead.

**Fix.** `show` cannot know when the file was drafted, but it need not. A quorum sealed each lost block, so one of the validators that the decision names did so before its present start.
Validators now report their uptime, and `show` wants a rank between the last of those starts and the present, within half a second.

**Tests.** `a_decision_whose_rank_would_outdate_no_id_is_not_borne_out`, `a_rank_must_lie_between_the_last_start_that_it_names_and_the_present`.

**Later.** `approve`, `submit` and the validators [check it too](one-slow-clock-dates-a-decision.md).

**Cost.** A liar that claims to have just started must be named in `--without`. If the validators' time jumps after the draft, the members may have to propose again.
