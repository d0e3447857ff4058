# One liar held the mender until the honest peers had pruned the blocks

**Found by** a model that tested the core, with one patched peer among real processes.

**How it showed.** A validator that keeps all history got a new disk among peers that prune. A liar served the oldest history at one commit a second, or named an old place and
served nothing. Neither the skipped blocks nor a newly damaged one came back, and the honest peers then pruned them.

**Cause.** There was one job, and one record of who had failed. The liar chose where the job stood, and the honest peers were shunned for lacking that place, so they never began a job.
A job had no limit on time. Any gain of blocks also put off the search for an older snapshot.

**Fix.** Peers lead in turn (`mend/leads.rs`). A lead ends with the first commit or hole after 10 s. Each peer goes through all holes by itself, by place, and its next lead waits only if
a whole pass has brought nothing, or it was silent, wrong or wasteful. What it lacks within another's patch counts only against it as a helper. The search for a snapshot is put off for 100 s at most.

**Tests.** In `crates/settlement/replica/tests/stored/turns.rs`, the two of `a_liar_that_drips_old_history` and `a_liar_that_names_a_place_and_serves_nothing_keeps_no_block_out` fail without the fix.

**Designs that were dropped.** One peer for a whole patch is simpler, but then nobody else is asked for a commit that the peer sends without certificates. Ending a job by the clock alone has the same fault,
so after its time each other peer still gets one try. Choosing holes by number lets a liar steer the choice, since it can split a gap.

**A smaller fix** was written at the same time: a peer that lacks another's place ends the patch, and begins its own. A liar could then split a gap into many, each of which cost an honest peer up to 64 s.
Its tests are kept, in `mending.rs`.

**What a liar can still do.** Each takes 10 s in every round of leads, and the time of a commit that it never proves.

**Cost.** A patch holds at most about 10 s of fetching, so slow lines make more files. A validator that mends for long may fetch an older snapshot every 100 s.
