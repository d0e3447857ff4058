# A long look outlasted a recovery

A reviewer, a model, found this by reading 0.9.0. `recover submit` waits 7 s, after which no client should answer by a look from before the recovery. But a look waits up to 15 s for paused machines, and its cover of 5 s counted from its end. A new machine's reply from before the recovery could so cover answers 20 s later.

A look now counts from at most 2 s after its start, and a call whose look is too old by then takes another. That costs one more round of questions after a long look. A client to which most validators take over 7 s to reply now gets no answer, where that limit was 15 s.

What remains cannot be fixed. A client that hears only a cut-off quorum of old machines gets the very bytes that it would get if the rest were down, and it must work then. The same holds for thieves of a quorum of the newest keys that it knows.
For those, `status` now warns if its folder's checkpoint lacks the newest keys. Storing a checkpoint unasked would pin the chain of a thief who spoke first.

Tests: `a_look_that_has_outlasted_a_recovery_covers_no_answer` in `client/tests/distrust/looks.rs`, and `checkpoints::status_warns_until_the_checkpoint_has_the_newest_keys`.
