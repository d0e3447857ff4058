# A pilot's last certificate was not synced

**Found by** a model that was reading [an earlier mend](two-stalls-at-a-pilots-end.md).

**How it showed.** In the simulator, power failed everywhere 100 ms after a switch out of `raft` had become final. No disk had the certificate, and two of seven
members, who may lie from then on, withheld the seals that it takes to make it again.

**Cause.** A commit is written without a sync, which comes with the next vote. On an idle network that can be any time later.

**Fix.** That one commit is synced at once. It takes no checkpoint, since a validator that is still asking for reports would be taken for forgetful if its mark rose.

**Test.** `the_last_certificate_of_a_pilot_outlasts_a_power_cut`.

**What is left.** The time of that one sync, which `known_bug_liars_stall_a_switch_whose_certificate_was_lost_before_its_first_sync` shows. No honest disk then holds
the certificate, so it is as if the members had lied before the switch. A false log can stall it in the same moment.

**Cost.** One sync for each switch out of `raft`.
