# One liar used up the whole timeout

**Found by** a model that tested the clients behind a lying proxy.

**How it showed.** A validator that sent empty messages for 25 s kept a payment file from ever being paid. One that sent pings for 31 s and then no movements ended a statement with `wrong`.

**Cause.** One source was allowed 30 s, which is also the default timeout, so nobody else was asked.

**Fix.** A second validator is asked after half the timeout at most, as in Python. A source of movements that fails while the witnesses answer is not drawn again, and its time
does not count. A follower of blocks that must exist asks the others as soon as its stream is quiet.

**Tests.** `a_validator_that_keeps_its_line_busy_with_a_file_leaves_time_to_ask_another` and `sources_that_waste_the_whole_timeout_do_not_end_a_read_of_movements`.

**Cost.** On a slow line, a long message may travel twice after 15 s, where it took 30. Each liar can add 30 s to a statement, once.

**Two more of the kind**, from a later testing model. A liar's long junk ended an idle Rust follower with `behind`, which now counts as a quiet network: `a_false_stream_does_not_end_a_follower_of_an_idle_network`.
Python gave each trickling liar half the timeout even for a short read, and asked nobody after the timeout. Reads of accounts and of the witnesses' word no longer wait so, and in overtime it asks one more validator every 30 s.
At first I treated receipts as short too, and their copies clogged the test of a slow line. The new test is `test_a_short_read_does_not_wait_for_a_reply_that_keeps_coming`.
