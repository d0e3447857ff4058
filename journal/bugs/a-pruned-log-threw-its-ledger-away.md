# A pruned validator threw its ledger away for a page of names

**Found by** a model that tried to break an earlier fix on real processes.

**How it showed.** Four pruning validators shared one damaged page of names. Release 0.7.0 stalled and still served reads. With the fix that makes such a page again, all restarted at height 0 and refused every read.

**Cause.** That fix let go of the page without asking whether the log could give it back.

**Fix.** Only a validator whose log is whole does so. The others wait for a sound copy, as before.

**Test.** `a_pruned_log_keeps_its_ledger_while_no_peer_has_the_page` failed before the fix.

**Cost.** None.
