# A paused survivor vouched for its chain

> Superseded by [Freshness is a proof](../decisions/freshness-is-a-proof.md).

**Found by** a model that ran the tests on a busy machine.

**How it showed.** `a_survivor_that_was_cut_off_and_never_restarted_calls_nothing_settled` failed once. Just after it was resumed, the survivor gave the receipt of an undone payment.

**Cause, by reading.** The status judged the age of its peers' attestations by the time of the engine's last event, and the node dated that status by the present. A pause between the two made an old verdict look new, until the next status.
The failure did not repeat, so it is not proved that this was its cause. The other candidate is a recovery that is over within the 2 s for which an attestation counts.

**Fix.** The status judges by its own time.

**Test.** `a_status_confirms_the_chain_by_its_own_time`.

**Cost.** None.
