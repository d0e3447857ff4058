# A liar had one useless snapshot after another stored

**Found by** a model that tested the core, with one patched peer among real processes.

**How it showed.** A validator that does not prune had a gap that its honest peers had pruned. The liar offered another true old snapshot at each survey, and no blocks. All were kept for good.

**Cause.** A downloaded snapshot is never thinned out, since it may be the only start for reads of the blocks after it. That was also applied to the older ones that are fetched for a gap.

**Fix.** Before such a snapshot is stored, the earlier ones within each part that the log lacks are removed, but for the oldest from which blocks lead through that part. That removed too much, and was [widened](a-needed-snapshot-was-removed.md).
The rule reads only what is on disk, so a restart does not reset it.

**Test.** `a_liar_has_only_two_old_snapshots_stored_however_many_it_offers` fails without the fix. `a_liar_that_offers_one_old_snapshot_after_another_has_only_its_last_kept` was written apart.

**Designs that were dropped.** Keeping each peer's last offer forgets them at a restart. Removing only snapshots that no block follows would not do: the liar can send a few blocks with each. The test tries that too.

**Cost.** A read of an old balance may start from an earlier snapshot, and take longer. A liar can still have one snapshot fetched at each survey. That can displace an honest peer's whose blocks have not all come, which is then fetched again.
