# Wrong clocks stopped payments after they were right again

**Found by** four models that tested 0.5.0 on real processes, with stepped clocks.

| What they did | What happened |
|---|---|
| All validators boot 15 s slow, and are set | The command refused to pay until a restart, and no statement closed. |
| The same, beside a steady payer or one whose clock stays slow | Payers with right clocks waited 20 s each, or for ever. |
| Three of four clocks an hour fast, and one validator restarts | Block time leapt an hour, and every payment expired for that hour. |
| The same with no restart, and one payer 8 s fast | The same |
| All start an hour fast | The same |

**Cause.** [The first design](../decisions/block-time.md) held a leap until a commit had an `early` fate and none had been `included` for 5 s.
A fate says only that an id is off the held time, and not which clock it agrees with. So 8 s bore out an hour, and a retried
payment that got in at last spoke for the held time. The command sent nothing that could have been `early`. A start knew only the
wall clocks. And once block time was ahead, nothing could be done.

**Fix.** Three parts replace the probation and the reading of fates.

1. The leader reads the ids' own times. It follows a leap as soon as it proposes one that is early by the held time and in time by the
   median. The command sends if its clock agrees with either. A request to close a period counts as such an id.
2. Heartbeats carry the trusted time. A start keeps the earliest that nothing refutes, and no longer drops it after 15 s. What more
   than *f* peers trust lifts anybody's, so a liar cannot hold back a single validator that starts.
3. If block time gets ahead all the same, ids are dated by the newest proved block: by the commands, both clients, and a validator's own rejoin.

**Not built.** A start could trust only its last block, and wait for a payer. That would keep block time right when all start fast. But
after every outage of the whole network, a submission that had lapsed meanwhile would settle, and an offline order with it.
Following only as far as an id reaches would let a payer who is ten minutes fast do harm; such an id now counts for nothing.

**What a testing model found in the first version.**

- Block time stood still while it was ahead. But an epoch must last 3 s of it, so a second rejoin or key waited for the hour, and no id was forgotten. It now runs at half speed.
  Voters allow three quarters, by a count that no block resets, so a liar cannot make it outrun real time. One rate for both was tried on paper: a voter that has lagged never regains its margin.
- A statement from a machine 8 s fast bore out an hour, because the validator dated the closing submission by its own clock. It now has the time that was asked for, as `the_submission_that_closes_a_period_shows_the_askers_clock_and_not_the_validators` checks.
- Under `raft`, two of four took a proposal dated an hour ahead while the others were down. No leader could be elected without it, and the others refused it, so the chain stood for the hour.
  0.5.0 did so too after a start with fast clocks. It is now taken once nothing has committed for 6 s: `a_proposal_that_half_took_while_the_clocks_were_fast_does_not_stall_the_chain`.
- `statement --until now` left out payments that had settled, since they were dated later. `now` is now after the newest block.

**Cost.** Eight more bytes in a heartbeat. One payer whose clock is wrong with the validators', or a liar, can now bear out a leap at once, where
right payers used to outvote it. No rule can prefer them and also serve right payers beside one that stays slow, since the two cases look the same.
The third part keeps payments going then. A client library's first submission may be `expired`, and a program with its own gRPC code must date ids as
`crates/types/README.md` says.

**Tests.** The tests of clocks that there were are unchanged. In the simulator's `clocks.rs`, these fail without the fix:
`validators_that_restart_while_the_clocks_are_fast_learn_the_time_from_those_that_did_not`,
`a_payer_whose_clock_is_wrong_in_another_way_bears_no_leap_out`, `the_first_payment_after_slow_clocks_are_set_settles_whatever_others_pay` and
`validators_rejoin_while_block_time_is_ahead`. On real processes, so does `the_command_and_the_client_pay_while_block_time_is_ahead`.
