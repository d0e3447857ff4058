# A liar withheld a pilot's last certificate, and stalled everybody

**Found by** a model that [searched the simulator's seeds](../checks/clocks-and-catching-up.md).

**How it showed.** Among four, two honest validators and a liar sealed the last block under `raft`, and only the liar had all three seals. It led the two onto a rival log in a far term. The fourth validator saw that log committed and sealed it, and the two would not. Neither end could get three seals again.

**Cause.** A sealer refused to seal a rival, but still acknowledged one. And a validator sealed only what it saw acknowledged, which the true log never was again.

**Fix.** In a crash epoch a validator votes for no rival of what it has sealed. It repeats its seal of the last block, also after a restart. Whoever hears such a seal from more validators than can lie gives its own.
From version 6 on, only the entry that made the last block is sealed. See [the decision](../decisions/finishing-a-pilot-by-seals.md).

**Tests.** The simulator's `withheld_exit.rs` plays the history among 4, 5, 7 and 13, with and without restarts. It stalls if any one of the rules is taken out. The seed that first showed the bug passes, and is an ordinary test.
