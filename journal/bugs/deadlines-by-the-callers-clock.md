# Commands counted deadlines from the caller's wrong clock

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** Two days fast, `order send` called a new order expired, and `deal make` made a deal of two days for one of ten minutes. Twenty seconds slow on a quiet network, a hold of ten seconds was refused at once.

**Cause.** They took the later of their own clock and the newest block's time, and two of them never compared the clocks.

**Fix.** Every deadline counts from `Client::network_time`, which fails if the clock is far off. If a validator says that the clock is slow, the network is asked for a block, whose time is proved.

**Test.** `a_callers_clock_decides_no_deadline`. It was seen to fail with the program of 0.7.0.

**What was rejected.** Taking the time from one validator's status would let that one move the deadline by 30 s.

**Cost.** One more question before a command with a deadline. `deal make` now needs a network that is ready.

**What is left.** A clock that is up to five seconds fast lengthens a deadline by as much.
