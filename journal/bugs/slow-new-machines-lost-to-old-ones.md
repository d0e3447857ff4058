# A client paid on a given-up chain if the new machines paused for two seconds

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** A quorum of old machines ran on after a recovery, and a client had one old address and three new ones. While the new machines were paused, new commands read an undone balance and paid on the old chain. A client that had been running did so without any pause.

**Cause.** A client asked its addresses about recoveries only once, and waited for one second at most. A receipt did not wait for that look at all.

**Fix.** No answer is given, receipts included, unless a look has ended in the last five seconds. A look waits for up to 15 s while more addresses than can be faulty have just accepted a connection and not replied. A call whose timeout comes first fails. Later looks ask only for the epoch and the generation.

**Test.** `a_new_command_waits_for_the_new_machines_while_they_are_paused` and `a_running_client_does_not_stay_with_a_validator_that_has_missed_a_recovery`. Both were seen to fail without the fix.

**What was rejected.** Waiting for every connected address would let one silent liar stop every command. The first version of the fix waited without limit. An existing test showed that this breaks the promise that one validator within reach is enough, since a silent proxy looks just like a paused validator.

**Cost.** A busy client asks each validator one small question every 2.5 s. An idle client's next answer waits for a quorum of replies. Behind a proxy that accepts connections and passes nothing on, a new client waits for 15 s unless it is bound to the validator that it can reach.

**What is left.** A running client can go on with the old chain for five seconds. One that hears no new machine for 15 s goes on until it does, which [cannot be fixed](../decisions/three-limits-that-no-rule-removes.md).
The five seconds also hold for a retirement and a new key, which `known_bug_a_running_client_misses_a_retirement_or_a_new_key_until_its_next_look` shows.
The only cure is a look for each answer, so that every call would wait for the most distant validator. Even then the news could come just after that validator's reply.
`known_bug_a_first_call_with_a_short_timeout_fails_beside_silent_addresses` shows the cost behind a silent proxy. Answering at the timeout would be this bug again for every caller whose timeout is shorter than the pause.
