# `status` said that a transfer could settle when none could

**Found by** models that killed real validators and stepped their clocks.

| How it showed | Cause | Fix |
|---|---|---|
| It exited with 0 just after a second validator of four had died. | A peer's view lags, and only validators that answered could correct it. | If fewer than a quorum of voters answer, the viewer must prove a fresh read. That includes `--validator`. |
| It counted a dead validator in `may_fail`, which failed a test once. | The viewer had just been thawed, and its view was old. | A validator that does not answer counts only if at least half of the views see it vote. |
| It exited with 0 while slow clocks refused every payment. | It compared the validators' clocks only with each other. | It makes the comparison that `transfer` makes, and exits with 3. |
| A laggard called itself ready while the one peer that its quorum needed was far ahead. | A height counted only if more peers claimed it than can lie. | The reported height of the network is at least that of the lowest quorum of voters. |
| In a stall at an activation it showed only the old version. | The one validator that had the certificate had stopped. | The explanation says that the next version is due, and may be active. |

**Test.** `a_validator_that_has_just_died_does_not_count_towards_the_quorum`, `a_validator_that_does_not_answer_votes_only_if_most_views_say_so` and `a_validator_whose_quorum_needs_a_peer_that_is_far_ahead_says_how_far` failed without the fixes. `a_stall_at_an_activation_names_the_new_version` and `clocks_that_would_refuse_a_transfer_are_an_obstacle` were written with theirs.

**Cost.** `status` may take 5 s longer. It also [called a sound network stalled](status-misjudged-the-clocks.md) on a machine whose own clock was wrong.
