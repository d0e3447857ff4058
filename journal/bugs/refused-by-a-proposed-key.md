# A right key was called `unauthorised`

**Found by** a model's checker of clients' records, three times in [the tenth check](../checks/the-tenth-check.md), each just after a recovery or a pause of all validators.

**How it showed.** A bare gRPC call got `unauthorised` at a height where the chain shows its key as the owner. With round trips of 200 ms, and payments under the old key
while five accounts got new keys, 5 of 175 refusals named such a height, and now none of 174 does.

**Cause.** The door waited for a fresh certified height, and then tested the key against the newest *executed* state. A new key that had only been proposed thus refused
the old one. If a change of leader or a recovery dropped that proposal, the refusal was never true. The three first cases were not kept, so that this is their cause is inferred.

**Fix.** `Ledger::junk_fate` reads accounts, operators' keys and validators' keys at the certified height. The door's other verdicts, on ids, names and time, did so already.

**Test.** `a_new_key_that_is_only_proposed_gets_nobody_refused`.

**Cost.** A payment under a key that is proposed and not yet final is refused, where it used to be let in. A payment under the old key is ordered in that time, and left out of its block.
