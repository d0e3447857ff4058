# Block time stood still while it was ahead

**Found by** a model that stepped the clocks of real validators.

**How it showed.** After a leap of an hour, a hold of 3 s was still open a minute later on an idle network, and its payer's next payment was refused.

**Cause.** Block time creeps at most 250 ms past the newest block, and an empty proposal makes no block before a deadline.

**Fix.** Whenever the creep has reached that limit, the leader announces its version again, which makes a block. The others take turns if it does not. This does not ask what waits for the time, since ids and rejoins do too. Letting empty proposals make blocks would have changed how stored chains replay.

**Test.** `a_hold_expires_on_an_idle_network_while_block_time_is_ahead` failed without the fix.

**Cost.** An idle network makes two blocks a second while block time is ahead, and real time takes twice as long to catch up. Holds last twice as long as they say.
