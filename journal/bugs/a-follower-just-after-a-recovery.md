# A follower handed out a block that had just been undone

> Superseded by [Freshness is a proof](../decisions/freshness-is-a-proof.md).

**Found by** the model that [took the clocks out](clocks-vouched-for-undone-payments.md) of single calls.

**How it showed.** Slow readers followed a chain that a liar's old machine and a stale validator held. Just after a recovery, `credits` printed three undone credits and
exited with 0. Python's feed did the same, for up to two seconds.

**Cause.** A follower reused the witnesses' word for a second, and nothing kept a recovery out of that second. Python then gave a block's credits a second of their own.

**What I weighed.**

| Option | Verdict |
|---|---|
| A question for each `next` | One block for each round trip is slower than the chain, and Python would need one for each credit. |
| A new call that hands out many blocks after one question | It mends no program that exists. |
| No decision in a validator's first second | Only a restored disk gives up a block. But a laggard can be a witness and a sealer without a restart. |
| A validator that has a decision stops being a witness | A failed decision would then stop every read. |
| **The word is a lease** | Chosen. |

**Fix.** With its word, a validator promises to seal no recovery for two seconds. Once it has an approved decision that it could still seal, it promises nothing, and gives the decision to its engine 2.25 s
after its last promise or its start. Any 33 witnesses include an honest sealer, so no recovery comes about within two seconds of a question that 33 have answered with promises. Without so many, the word serves
only the calls that were waiting for it. A client goes on asking for promises unless 17 withhold them, so liars cannot slow a follower that way. That time is measured from before the question,
by the steady clock and the wall clock, since the first stops while a machine sleeps.

**A bug in the fix.** The promise was first of one second. A testing model put the witnesses 1.05 s away, so each word was dead on arrival, and Python handed out one credit a second. Two seconds only move that limit, which stays a known
issue: `test_one_slow_answer_of_the_witnesses_serves_many_credits`. A longer promise for those that ask would not do by itself, since a restarted validator cannot know what it promised, and must wait out the longest.
The Rust follower went on using only one of the two seconds, and now uses both: `one_slow_answer_of_the_witnesses_serves_many_blocks`. To hand out a block's credits on a word that has run out would bring [the undone credit](a-credit-that-waited-through-a-recovery.md) back.

**Why some limit must stay.** A call may hand out a credit only if no recovery had come about when it began. The client knows of a validator's word only that it was spoken after the question. So with a promise of *L* and a round trip of *R*,
a call that begins at *t* needs a question from *t* − *L* or later, whose answer comes at *t* − *L* + *R* or later. If *R* is over *L*, every call waits, however many questions are under way. Only a longer promise helps, and every recovery waits that long.

**What it assumes.** A client's clocks run at no less than nine tenths of a validator's rate. Their readings do not matter. Single calls still rest on no clock.

**Tests.** `a_running_follower_hands_out_no_block_that_was_just_undone` is the former known bug, with three of its seven fakes given the decision first, as a real sealer now is.
`notice.rs` in the gateway's tests shows that side, and `test_a_word_without_a_promise_serves_no_further_credit` Python's.

**Cost.** A recovery takes up to 2.25 s longer. While a decision is pending, a follower waits a round trip for each block, and Python's for each credit. Two fields in `GetHandoffs`. Payments pay nothing.
