# Backups that are older than the keys

**Found by** a model following up leads.

**How it showed.** More validators had new keys than the network can spare, and all restored older backups. `recover submit` ended in `unknown`, or `propose` said that no validator
could prove a block. Neither spoke of keys, and the runbook had overwritten the old ones.

**Cause.** The restored epoch lists the old keys, and `propose` counted validators that could not seal in it.

**Fix.** `propose` counts only validators that run with a listed key, names the others, and says which key they need. The runbook keeps an old key for as long as backups from its time.

Sealing with the new keys was ruled out on paper. Their handoffs lie above the kept block, so no checker could follow them from the genesis to a lower one.

**Test.** `replaced_keys_are_named_before_anybody_signs_and_a_running_client_goes_back_to_them`.

**What is left.** A backup is of no use once more of its keys are lost than the network can spare. So back up after each new key.

**Cost.** Operators keep old keys for as long as their backups.
