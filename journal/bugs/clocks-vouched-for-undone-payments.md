# Clocks vouched for undone payments

> Superseded in part by [Freshness is a proof](../decisions/freshness-is-a-proof.md).

**Found by** a model that read the first fix of [undone blocks](undone-blocks-shown-by-one-liar.md).

**How it showed.** A payment was undone by a recovery. Its stored bytes were sent again from a machine whose clock was slow by the block's age, a liar replayed
the receipt, and the client said `settled`. The same held with a right clock if the witnesses had spoken in the second before the call, or if the id was that new.

**Cause.** Both clients spared the question "which recoveries are there?" by reasoning that no recovery fits in a second, and measured that second against block times.

**Fix.** Only the order of events counts. The witnesses must be asked after the call began. The one exception is the first sending of an id that this client has
just made, since no block can be older than its ids. The two limits that remain, 1 s from signing and 5 s for the receipt, can only add a question.

A block beyond the witnesses' height now always needs a new question, where a new-looking one did not. With the lowest of their heights a liar could then have made every
block cost a round trip. So a word covers the height that f + 1 of them have reached.

**Tests.** `no_call_rests_on_what_the_witnesses_said_before_it_began`, in both clients; `only_the_first_sending_by_its_signer_spares_a_submission_the_witnesses` and its like in
`test_liars.py`; `test_stored_bytes_need_the_witnesses_on_a_machine_whose_clock_is_slow`. Two tests of the client's queues ended by sending old bytes again
through a single validator, which is the very case of the bug. Their fakes now attest, and the same bytes must settle.

**What I weighed and left.**

- A question for every payment would count a first `submit` from its own start, and not from `sign`. It differs only if a second sender has the bytes ordered and a
  whole recovery follows, within a second of the signing. It would double every payment's wait, and no payer could work through one validator.
- A question for every `next` of a follower allows one block a round trip, which is slower than the chain. Whatever is read ahead can be undone before it is handed out,
  just as it can a moment after. So a follower counts as one call, and takes its blocks back with `GivenUp`. Rust's `confirm` asks anew.
  That was a cost and no proof, and [a lease](a-follower-just-after-a-recovery.md) has since closed the gap.

**Why the promise says "when its call began".** Take a run in which a client shows a true answer. Take a second that is the same until the last message to that client has been sent, in which the network then
holds that message back, or the client's process is paused, while the members undo the block. The client gets the same bytes in both, and so shows the same answer. Only a clock could tell them apart, and a pause
can still fall between its last reading and the showing. So no client can exclude a recovery during its call, and one before its call is the most that can be promised.

**Cost.** Each read, rerun and second sending waits a round trip to 33 validators, where one in the same second shared the last. A follower at the tip asks once for each
round trip in which a block came, not once a second. A file's parts that wait over a second for their turn are asked about. New single payments cost an entry in a map.
