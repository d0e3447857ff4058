# A far witness was never heard

**Found by** a model that checked a record of clients' requests. Python's case showed in a test that failed once under load.

**How it showed.** With one validator of four down and one 600 ms away, every read and rerun of the commands failed, whatever the timeout.

**Cause.** A read ends early once only f validators are outstanding, since they may all be liars. The question about recoveries needs 2f + 1, so it dropped the far one's attempt and asked anew, for ever.

**Fix.** Each round of that question waits at least as long as all before it. Never ending early would be simpler, but a frozen validator would then keep a laggard from being asked again.

**The same kind in Python.** A follower asked the witnesses inside its attempt at a block. Once the block's bytes had come, that wait passed for the source's silence. It now asks afterwards, as Rust does.

**Tests.** `a_witness_that_is_needed_is_heard_although_it_is_far_away`, and `test_the_wait_for_the_witnesses_does_not_count_against_a_blocks_source`.

**Cost.** While too few answer, a validator that comes back is asked up to twice as late.
