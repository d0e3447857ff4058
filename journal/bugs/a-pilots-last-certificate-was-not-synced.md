# A pilot's last certificate was not synced

**Found by** a model that was reading [an earlier mend](two-stalls-at-a-pilots-end.md).

**How it showed.** In the simulator, power failed everywhere 100 ms after a switch out of `raft` had become final. No disk had the certificate, and two of seven
members, who may lie from then on, withheld the seals that it takes to make it again.

**Cause.** A commit is written without a sync, which comes with the next vote. On an idle network that can be any time later.

**Fix.** That one commit is synced at once. It takes no checkpoint, since a validator that is still asking for reports would be taken for forgetful if its mark rose.

That first fix left the time of the sync itself, in which validators had already given receipts and entered the next epoch. So a validator now logs the commit, holds its
chain still, and acts on it only when the sync has ended. Whenever an honest validator shows the switch to anybody, its disk holds the certificate.

**Tests.** `the_last_certificate_of_a_pilot_outlasts_a_power_cut`, `liars_cannot_stall_a_switch_by_a_power_cut_just_as_it_is_final` and
`a_false_log_cannot_stall_a_switch_after_a_power_cut_just_as_it_is_final`. A start can now find a handoff that its last process never acted on, so the simulator's witness learns of it then.

**Wrong guess.** A false log stalls nothing while validators still repeat their acknowledgements of the true one. Its test needs a second restart.

**What is left.** If every honest validator that holds the certificate then goes down, liars can keep the rest waiting until one returns. Before any holds it the switch is
not final, and members that withhold their seals then are down as far as `raft` can tell.

**Cost.** A switch out of `raft` waits for one sync more.
