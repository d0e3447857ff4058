# A page of names that every validator had lost

**Found by** a model that damaged the disks of real validators.

**How it showed.** All four had the same bad sector in `data/names`, as after a restore from one backup. One rerun of a name on that page stopped every payment, although each log was whole.

**Cause.** A stopped executor waited for a peer's copy, and for nothing else. Only a start's replay could let go of damaged pages.

**Fix.** The validator lets go of the page and starts again once every peer has said that it lacks it. So it does if more than can lie have said so, and the rest have been silent for 10 s. The start replays the log from a snapshot before the page, or from the genesis.

**Test.** `a_page_that_no_peer_has_either_is_made_again_from_a_whole_log` failed without the fix.

**Cost.** The network waits for that replay. If the log is pruned too, the validator stands still and goes on asking for the page, and serves no balances meanwhile.
