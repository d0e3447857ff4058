# A lone survivor after a pilot

The simulator's scenario for holds and deals switches protocol, prunes, and then wipes three disks of four. When the first protocol
was `raft`, the three stayed at height 0, so no recovery could be drafted on one height.

A wiped validator starts in the first epoch. In a crash epoch one peer counts as many, so it wanted a snapshot at once, and never
began the wait after which it trusts few peers. But the snapshot was of a Byzantine epoch, and only that wait lets it take one from so few.

The wait now depends on how many could lie in any epoch. Nothing changes for a validator in a Byzantine epoch. Taking the snapshot at
once was rejected, since liars could then make those who missed a switch skip a block that only they hold.
