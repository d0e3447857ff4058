# The drill excused a call for anybody's pause

**Found by** a model that read the drill's checker. No run is known in which it hid a fault.

**Cause.** After a loss, `progress` excuses a call that is told `paused`, if the replay bears that out. It had three gaps:

- A job reads the pause before it signs, and names an account. The checker asked only whether that account's currency was paused, since the record did not say what the call was for.
- For a signed submission, any account of any line would do. A pause does not stop a reject, an issue, a claim, or a payment of which only the payee is in the paused currency.
- A `paused` that came as a final refusal was not checked at all.

**Fix.** The record now lists the payers of each call's job, and the named account must be one of them. A signed submission needs a line that the pause stops. A final `paused` is judged in the same way.

**Tests.** Three tests in `crates/testing/drill/tests/drills/banking.rs` change one call in a true record. Two of them first show that the same call is excused for its own payer and its own lines.

**Cost.** The record's version is now 4, so older records need an older drill to be read.
