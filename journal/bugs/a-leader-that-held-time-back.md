# A lying leader held block time back

**Found by** a model that was testing the core, on real processes. It came with [the cure for wrong clocks](clocks-that-stopped-payments.md).

**How it showed.** All validators restart after a quiet minute. The leader says that it trusts the time of the newest block, and dates its proposals by that. Every payment
is `early` for as long as it likes. Blocks keep coming, so no deadline runs out.

**Cause.** A validator that starts holds to the earliest time that one peer gives, until a payer's clock sides with the median. Only the leader listened to payers.

**Fix.** Each validator also listens to the ids that a proposal would leave `early`, before it votes. It then finds the proposal too old, and the next leader orders the
payment in time. A liar that leaves such payments out meets the deadline instead.

**Wrong guess.** Followers could listen to every id. But an honest leader's proposals from just before its own change would then lose their votes.

**Test.** `a_lying_leader_cannot_hold_block_time_back_after_an_outage`.

**Cost.** None unless a validator is holding. It then decodes each proposal's batches once more.
