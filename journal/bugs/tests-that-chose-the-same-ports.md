# Test processes chose the same ports

**Found by** a model that repeated the tests side by side: one `Address already in use` in 633 runs.

**Cause.** Each process started at a random port and took those on which nobody listened. A port is also free before its validator has started, and while a test has it down.

**Fix.** A process claims each run of twelve ports by binding an abstract Unix socket with that name, and keeps it until it ends. The kernel gives a name to one process, and leaves nothing behind.

**Cost.** One descriptor for each four validators of a test.

**Test.** `ports_that_another_has_claimed_are_passed_over_although_nobody_listens`. The old code had no claims to look at, so it cannot be run against that.
