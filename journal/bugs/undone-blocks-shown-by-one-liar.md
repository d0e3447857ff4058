# Undone blocks were shown on one liar's word

> Superseded by [Freshness is a proof](../decisions/freshness-is-a-proof.md).

**Found by** a model that tested the clients behind a lying proxy.

**How it showed.** A liar passed true blocks to a running follower slowly. For 30 s after a recovery had undone them, both clients went on
printing their credits, and ended with success. Rust's `movements` and Python's `block_hash` gave a new client the given-up chain.

**Cause.** The question "which recoveries are there?" was skipped in three ways. A follower dated it by its own start, so no block made
since was ever asked about. `movements`, `height_before` and `block_hash` never asked. And any block whose time was not a second behind
this machine's clock passed as new, which is every block for a client with a slow clock.

**Fix.** Every read needs the word of f + 1 that is under a second old by the monotonic clock. A block's time now decides only whether that
word must also reach the block's height. `movements` and `statement` fail with "not now" if a recovery comes between their pages, and a
read of many accounts starts again. The receipt of a rerun under a name is always asked about.

**Tests.** `crates/client/tests/distrust/standing.rs`, and `test_no_block_is_shown_that_only_the_liar_says_stands`. One fake changed: a validator
that says `used` now answers `GetHandoffs`, as a real one does, since a rerun's receipt needs its word.

**What failed.** I first excused a payment's own receipt only if its id was under a second old. Two tests then showed that a client which
reaches one validator could no longer pay with bytes that it had signed earlier. So a receipt is also excused if its block's time lies within the call.
A later testing model pointed out that a call can wait through a recovery, so the excuse now lasts for 5 s: `a_receipt_that_was_held_back_through_a_long_call_needs_the_witnesses`, in both clients.

**What was left**, until [the clocks were taken out](clocks-vouched-for-undone-payments.md). That excuse rests on the clock: stored bytes that are sent again by a machine whose clock is slow by just the block's age
get no question. The whole recovery must then fit in that error. A recovery within a second of the witnesses' word, or within 5 s of a payment's own block, is not seen either.

**Cost.** A follower at the tip, and any client that reads, asks f + 1 validators for one signature a second. A client whose clock is over
a second off the chain's waits a round trip more for each receipt.
