# The least cap could not serve a large block

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** With `buffer_cap_mib = 185`, `block` got `busy` for a block of over 1.4 MB on an idle network, and a feed ended there.

**Cause.** A connection's calls may hold half of what is free, and so a third of the room. The least room is 4 MiB, and a block can have over 2 MiB.

**Fix.** A block that takes over a quarter of the whole room is served if it fits, and is its connection's only one. No block is so large under the default
cap. Raising the least room would have raised the least cap, so that a validator which runs today would refuse to start.

**Test.** `the_least_room_serves_the_largest_block_one_at_a_time` in the gateway's `room.rs`.
